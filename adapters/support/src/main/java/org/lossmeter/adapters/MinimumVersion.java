package org.lossmeter.adapters;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.common.UsageException;

/** The oldest supported release of {@code product}, such as {@code 8.0.22}. */
public record MinimumVersion(String product, String version) {
  private static final Pattern VERSION_NUMBER = Pattern.compile("\\d{1,9}(\\.\\d{1,9})*");

  /**
   * Throws a {@link UsageException} if {@code reportedVersion} starts with an older version number.
   *
   * @param server the program or node that reported it
   */
  public void requireSupported(String server, String reportedVersion) {
    Matcher number = VERSION_NUMBER.matcher(reportedVersion);
    if (number.lookingAt() && Arrays.compare(parseParts(number.group()), parseParts(version)) < 0) {
      throw new UsageException(
          "%s is %s %s; expected %s or later".formatted(server, product, number.group(), version));
    }
  }

  private static int[] parseParts(String number) {
    return Arrays.stream(number.split("\\.", -1)).mapToInt(Integer::parseInt).toArray();
  }
}
