package org.lossmeter.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A reading, in steps of 10 ms, of the monotonic clock that all processes of a machine share. No
 * wall-clock offset affects it. Readings with different {@code bootId} are not comparable.
 */
public record Uptime(String bootId, long millis) {
  public static Uptime readClock() throws IOException {
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    String text = Files.readString(Path.of("/proc/uptime"));
    return new Uptime(
        bootId, Math.round(1000 * Double.parseDouble(text.substring(0, text.indexOf(' ')))));
  }
}
