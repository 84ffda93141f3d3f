package org.lossmeter.common;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Collectors;

/** Identifies the running build. */
public final class BuildInfo {
  private static final int DIGEST_PREFIX_LENGTH = 12;
  private static final String VERSION = readVersion();

  private BuildInfo() {}

  /**
   * Returns the release number and a digest of every module's main sources and POM, such as {@code
   * 0.1.0+3fa94c01d2e7}. Equal sources give equal versions, with or without a Git checkout. Each of
   * the {@link AdapterJars} adds a dot and the start of its SHA-256 digest.
   */
  public static String getVersion() {
    return VERSION
        + AdapterJars.listDigests().stream()
            .map(digest -> "." + digest.substring(0, DIGEST_PREFIX_LENGTH))
            .collect(Collectors.joining());
  }

  private static String readVersion() {
    try (InputStream input = BuildInfo.class.getResourceAsStream("build.properties")) {
      Properties properties = new Properties();
      properties.load(
          Objects.requireNonNull(input, "build.properties is missing; build with Maven"));
      return properties.getProperty("version")
          + "+"
          + properties.getProperty("digest").substring(0, DIGEST_PREFIX_LENGTH);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
