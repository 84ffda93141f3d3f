package org.lossmeter.controller.port;

import java.util.function.Function;
import org.lossmeter.common.Endpoint;
import org.lossmeter.load.WorkerApi;

/**
 * All time and I/O of the controller. Every future must complete on the thread that runs the
 * scheduler's tasks.
 *
 * @param agents the agent at each endpoint of the plan
 * @param workers the worker with each process name
 */
public record ControllerPorts(
    Scheduler scheduler,
    LedgerPort ledger,
    ClusterPort cluster,
    Function<Endpoint, AgentPort> agents,
    Function<String, WorkerApi> workers,
    RecordingPort recording,
    ProgressPort progress) {}
