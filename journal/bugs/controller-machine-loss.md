# The controller misjudged which machines were lost

The trial simulation and a reading of the code (by a model) found three defects in what the controller records about machines.

| Defect | Effect | Fix |
|---|---|---|
| After a move, nobody polled the controller's former agent | A round that the move left unverified was unresolved, which rules out "yes" | The successor polls it until it replies or is lost, and `disturbed_rounds` lists that round |
| Two failed polls around a pause of the controller made an agent lost | A missing primary was excused | Each poll adds at most 11 s of silence, and a silent agent is polled every second |
| `no_primary` was published before the dead nodes had returned | The round stayed unresolved if the harness then stopped the attempt | The deadline counts from their return |

Counting every move as a lost machine was rejected. The coordinator moves a controller after 15 s of silence, so a slow agent would
excuse `no_primary`. Lowering `first_disturbed_round` was rejected, because it would excuse each round up to a later failure.

Tests: `ControllerMoveTest`, `MachineFailureTest` and `NodeReturnTest`.
