# One type for each fault action

## Problem

An action was a case in ten switches and lists across the settings, the controller, the agent and the rules, some with a
permissive default. Every step had all twenty fields.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Methods on the enum's constants | No action would have fields of its own |
| Action types in the agent and the controller | Three types for each action, because the settings must validate a step without either module |
| One record in the settings, which calls the interfaces `StepDriver` (controller) and `FaultHost` (agent) | Chosen |

`Action` remains as the table of names, because adapters use it in their API. A step's JSON keeps the order and the defaults of
format 2, so that recorded settings stay equal.

## Result

`periodic-pause` changed three production files: its record, the table, and the controller's operations. An action that needs a new
kind of operation in the agent changes four.

I expected fewer lines, and that was wrong: the change added 1,853 production lines and removed 999. A case in a switch took one
line, whereas an overriding method takes five, and the two interfaces are new. The reader, the validator, `FaultRun`, `StepRun` and
`StepInjector` lost 353 lines together.
