package org.lossmeter.recording.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.common.Sha256;
import org.lossmeter.recording.DamagedRecordingException;

/** The content of {@code SHA256SUMS}: the digest of each file of a recording. */
public final class Manifest {
  public static final String FILE_NAME = "SHA256SUMS";
  public static final String TRIAL = "trial.json";
  public static final String EVENTS = "events.csv";
  public static final String OUTCOMES = "outcomes.csv";
  public static final String MARKERS = "markers.csv";
  public static final String STATE = "state.csv";
  public static final String LOG = "log.csv";
  public static final String ANOMALIES = "anomalies.csv";

  /** Listed only by a recording with reads under load. */
  public static final String READS = "reads.csv";

  /** Replaces {@link #MARKERS} and {@link #READS} in a large recording. */
  public static final String PACKED = "markers-and-reads.csv.gz";

  /** Listed only by a recording of the transfer workload. */
  public static final String BALANCES = "balances.csv";

  /** Listed only by a calibration trial that planted losses. */
  public static final String PLANTED = "planted.csv";

  /** Listed only by a recording whose acks have origins. */
  public static final String ORIGINS = "origins.csv";

  /** One line per round. Listed only by a recording with samples. */
  public static final String SAMPLES = "samples.jsonl.gz";

  /** The files that a manifest without {@link #PACKED} lists, sorted by name. */
  public static final List<String> LISTED_FILES =
      List.of(ANOMALIES, EVENTS, LOG, MARKERS, OUTCOMES, STATE, TRIAL);

  /** A larger file is streamed, and therefore hashed twice. */
  private static final long MAX_BUFFERED_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final Pattern LINE = Pattern.compile("([0-9a-f]{64}) [ *](.+)");

  private final Map<String, String> digestsByFile;

  private Manifest(Map<String, String> digestsByFile) {
    this.digestsByFile = digestsByFile;
  }

  /** Returns the manifest line of one file. */
  public static String formatLine(Path file) throws IOException {
    return formatLine(Sha256.computeHex(file), file.getFileName().toString());
  }

  public static String formatLine(String digest, String fileName) {
    return digest + "  " + fileName + "\n";
  }

  /**
   * Parses {@code text}, which must list each of {@link #LISTED_FILES} once, and besides them at
   * most the optional files.
   */
  public static Manifest parse(String text) throws DamagedRecordingException {
    Map<String, String> digestsByFile = new TreeMap<>();
    int lineNumber = 0;
    for (String line : text.lines().toList()) {
      lineNumber++;
      Matcher matcher = LINE.matcher(line);
      if (!matcher.matches() || digestsByFile.put(matcher.group(2), matcher.group(1)) != null) {
        throw new DamagedRecordingException(
            FILE_NAME + " line " + lineNumber + " is malformed or repeats a file");
      }
    }
    Set<String> requiredFiles = new HashSet<>(digestsByFile.keySet());
    if (Collections.disjoint(requiredFiles, Set.of(MARKERS, READS))
        && requiredFiles.remove(PACKED)) {
      requiredFiles.add(MARKERS);
    }
    requiredFiles.removeAll(Set.of(READS, BALANCES, PLANTED, ORIGINS, SAMPLES));
    if (!requiredFiles.equals(Set.copyOf(LISTED_FILES))) {
      throw new DamagedRecordingException(
          FILE_NAME + " lists " + digestsByFile.keySet() + ", expected " + LISTED_FILES);
    }
    return new Manifest(digestsByFile);
  }

  /** Returns the text of the manifest in {@code directory}. */
  public static String readText(Path directory) throws IOException {
    try (InputStream input = openFile(directory, FILE_NAME)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  public Set<String> listFiles() {
    return Collections.unmodifiableSet(digestsByFile.keySet());
  }

  /** Checks the digest of every listed file. */
  public void verifyFiles(Path directory) throws IOException {
    for (String fileName : listFiles()) {
      streamFile(directory, fileName, input -> fileName);
    }
  }

  /**
   * Passes {@code fileName} to {@code decoder} once it matches its digest: decoding damaged bytes
   * could exhaust the heap, or blame the damage on the file's writer. The decoder must leave the
   * stream open.
   */
  public <T> T readVerified(Path directory, String fileName, Function<InputStream, T> decoder)
      throws IOException {
    Path file = directory.resolve(fileName);
    if (Files.exists(file) && Files.size(file) > MAX_BUFFERED_BYTES) {
      streamFile(directory, fileName, input -> fileName);
      return streamFile(directory, fileName, decoder);
    }
    try (InputStream input = openFile(directory, fileName)) {
      byte[] content = input.readAllBytes();
      checkDigest(fileName, Sha256.computeHex(content));
      return decoder.apply(new ByteArrayInputStream(content));
    }
  }

  /**
   * Returns the result of {@code decoder} only if the bytes that it was given match their digest.
   */
  private <T> T streamFile(Path directory, String fileName, Function<InputStream, T> decoder)
      throws IOException {
    MessageDigest digest = Sha256.createDigest();
    try (InputStream input = new DigestInputStream(openFile(directory, fileName), digest)) {
      T result = decoder.apply(input);
      input.transferTo(OutputStream.nullOutputStream());
      checkDigest(fileName, HexFormat.of().formatHex(digest.digest()));
      return result;
    }
  }

  private void checkDigest(String fileName, String digest) throws DamagedRecordingException {
    if (!digest.equals(digestsByFile.get(fileName))) {
      throw new DamagedRecordingException(
          fileName + " does not match its checksum in " + FILE_NAME);
    }
  }

  private static InputStream openFile(Path directory, String fileName) throws IOException {
    try {
      return Files.newInputStream(directory.resolve(fileName));
    } catch (NoSuchFileException e) {
      throw new DamagedRecordingException(fileName + " is missing", e);
    }
  }
}
