package org.lossmeter.adapters.resp;

import java.util.List;

/**
 * What distinguishes one RESP2 database from another for a {@link RespWriteConnection}.
 *
 * @param setupCommands sent first on each connection; each must get a status reply such as {@code
 *     +OK}
 * @param confirmationCommand sent after each flush of writes, such as {@code WAIT 1 0}; empty for
 *     none
 * @param minConfirmationCount the least integer reply to it that acknowledges those writes. In a
 *     reply of two integers, this applies to the second, and the first, which counts the primary,
 *     must be 1
 * @param keyPrefix ASCII text that is stored in front of every key
 */
public record RespDialect(
    List<List<String>> setupCommands,
    List<String> confirmationCommand,
    int minConfirmationCount,
    String keyPrefix) {

  /** Returns a dialect in which the reply to {@code RPUSH} is the ack. */
  public static RespDialect withoutConfirmation(List<List<String>> setupCommands) {
    return new RespDialect(setupCommands, List.of(), 0, "");
  }
}
