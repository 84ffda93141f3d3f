# A delayed link delivers its backlog after a `disk-full` exit (as designed)

- **Found by** an independent tester (a model) of the fixes.
- **Symptom.** Async with a 300 ms `link-delay` gives `zero_loss` under `disk-full`, where SIGKILL loses about 60 writes.
- **Assessment.** The count is true. A built-in node that exits by itself leaves its machine running, and a real network then also
  delivers what it had sent. Only a kill or a power cut stands for the loss of the machine. Nothing was changed.
