package org.lossmeter.adapter;

import java.util.regex.Pattern;

/**
 * Identifies the unplanned exits of a server whose supervisor outlives it.
 *
 * @param permanentChildTitle the command line of a server's child that exits at each crash or
 *     shutdown, and at no other time
 * @param startedChildTitle the command line of a child that exists only after a successful start
 * @param startMessage the supervisor's output after it starts a server; group 1 is the PID
 * @param expectedExitMessage output that explains the exit of the current server
 * @param absenceMessage the supervisor's output when it finds no running server
 * @param crashMessage the server's output at a crash, which its settings may suppress
 * @param serverStartMessage the server's first output, after which it must log its exit
 * @param shutdownStartMessage the server's output at a shutdown, after which it must log its exit
 * @param exitLoggedMessage output of that exit, or after which the server may not log it
 * @param stopMessage the supervisor's output once it has stopped its server until further notice
 */
public record SupervisorPatterns(
    Pattern permanentChildTitle,
    Pattern startedChildTitle,
    Pattern startMessage,
    Pattern expectedExitMessage,
    Pattern absenceMessage,
    Pattern crashMessage,
    Pattern serverStartMessage,
    Pattern shutdownStartMessage,
    Pattern exitLoggedMessage,
    Pattern stopMessage) {}
