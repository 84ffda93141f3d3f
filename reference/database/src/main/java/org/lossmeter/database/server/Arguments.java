package org.lossmeter.database.server;

import java.util.List;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.runtime.RefusedCommandException;

/** Converts a request's arguments. An invalid one causes a {@link RefusedCommandException}. */
final class Arguments {
  private Arguments() {}

  static long parseLong(ByteSlices request, int index) {
    return parseLong(request, index, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  static long parseLong(ByteSlices request, int index, long min, long max) {
    String text = request.getText(index);
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw createRefusal(index, "an integer", text);
    }
    if (value < min || value > max) {
      throw createRefusal(index, "from " + min + " to " + max, text);
    }
    return value;
  }

  static boolean parseBoolean(ByteSlices request, int index) {
    return parseChoice(request, index, List.of("true", "false")).equals("true");
  }

  /** Returns the element of {@code choices} that equals the argument, ignoring case. */
  static String parseChoice(ByteSlices request, int index, List<String> choices) {
    String text = request.getText(index);
    for (String choice : choices) {
      if (text.equalsIgnoreCase(choice)) {
        return choice;
      }
    }
    throw createRefusal(index, "one of " + choices, text);
  }

  private static RefusedCommandException createRefusal(int index, String expected, String actual) {
    return new RefusedCommandException(
        "ERR argument " + index + " must be " + expected + ", but is '" + actual + "'");
  }
}
