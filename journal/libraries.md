# Libraries for metrics and RPC

The agent formatted Prometheus text by hand, without escaping. It now uses the Prometheus client's writer.

The reflective RPC is 540 lines. gRPC 1.85.1 with a JSON marshaller was tried in its place, in
`probes/RpcColdStart.java`: one JVM that serves and makes one call (C1 only, no class data archive, a busy machine,
alternating runs).

| | CPU seconds | Added jars, without Netty's |
|---|---|---|
| Own RPC | 0.93, 0.97, 1.21 | |
| gRPC | 1.26, 1.57, 1.75 | 4.9 MB on 25 MB |

Five JVMs of a small local trial use RPC, and start-up dominates such a trial. gRPC would also still need the reflection,
or a schema and a code generator, and its connections would have to go through `Dialer` for link faults to reach them.
The own RPC stays.

`probes/RpcColdStart.java` was removed; run it from commit 5596a565.

## Record copies

Copy methods listed up to 21 components by position. RecordBuilder now generates them, and adds no jar to the distribution.
Version 47 dropped the `@Nullable` annotations, so NullAway refused valid calls; version 52 keeps them. `Invalidity` and
`RoundFindings` keep their own methods, because a public builder would let code outside the checker create a conclusion.
