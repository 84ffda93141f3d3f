package org.lossmeter.database.protocol;

import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.runtime.RefusedCommandException;

/** The commands of the built-in database; docs/builtin-database.md describes them. */
public enum Command {
  RPUSH(2, Integer.MAX_VALUE),
  LPUSHX(2, 2),
  LRANGE(3, 3),
  LLEN(1, 1),
  SCAN(1, 5),
  DBSIZE(0, 0),
  PING(0, 1),
  AUTH(1, 2),
  HELLO(0, Integer.MAX_VALUE),
  CLIENT(1, 3),
  QUIT(0, 0),
  PINTERM(0, 0),
  ROLE(0, 0),
  INFO(0, Integer.MAX_VALUE),
  STATUS(0, 0),
  FENCE(1, 1),
  PROMOTE(3, Integer.MAX_VALUE),
  REPOINT(2, 2),
  ADDREPLICA(2, 2),
  STALLAPPLY(1, 1),
  DISCONNECT(1, 1),
  REPLICATE(1, 1),
  SNAPSHOT(1, 2),
  COUNTROWS(0, 1),
  SEGMENTS(0, 0),
  CHECKSUM(1, 1),
  EXPORT(3, 3);

  private static final Command[] COMMANDS = values();

  private final int minArgumentCount;
  private final int maxArgumentCount;

  Command(int minArgumentCount, int maxArgumentCount) {
    this.minArgumentCount = minArgumentCount;
    this.maxArgumentCount = maxArgumentCount;
  }

  /** Returns the command that the first slice names, in any case, and checks its argument count. */
  public static Command resolve(ByteSlices request) {
    int argumentCount = request.getCount() - 1;
    for (Command command : COMMANDS) {
      if (command.hasName(request)) {
        if (argumentCount < command.minArgumentCount || argumentCount > command.maxArgumentCount) {
          throw new RefusedCommandException(
              "ERR wrong number of arguments for " + command + ": " + argumentCount);
        }
        return command;
      }
    }
    throw new RefusedCommandException("ERR unknown command '" + request.getText(0) + "'");
  }

  private boolean hasName(ByteSlices request) {
    String name = name();
    if (request.getLength(0) != name.length()) {
      return false;
    }
    for (int index = 0; index < name.length(); index++) {
      // Clearing bit 5 converts an ASCII letter to upper case.
      if ((request.getArray()[index] & ~0x20) != name.charAt(index)) {
        return false;
      }
    }
    return true;
  }
}
