package org.lossmeter.database.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.SplittableRandom;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.RowCsv;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.TrialSettings;

/**
 * Selects the writes that {@code database.calibration_loss} acknowledges without storing, and lists
 * them in a file that no fault touches. Confined to the event loop.
 */
public final class Calibration {
  public static final String FILE_NAME = "planted.csv";

  private final double lossShare;
  private final SplittableRandom random;
  private final Path file;

  public Calibration(ProcessConfiguration configuration) throws IOException {
    TrialSettings settings = configuration.plan().settings();
    lossShare = settings.database().calibrationLoss();
    random =
        new SplittableRandom(
            settings.seed()
                ^ ((long) Objects.hash(configuration.name(), configuration.incarnation())
                    << Integer.SIZE));
    file = Path.of(configuration.runtimeDirectory(), FILE_NAME);
    if (lossShare > 0 && !Files.exists(file)) {
      DurableFiles.replace(file, RowCsv.HEADER_LINE.getBytes(UTF_8));
    }
  }

  /** Draws whether to discard an {@code RPUSH} of one value, and lists it before returning true. */
  boolean tryPlantLoss(ByteSlices request) throws IOException {
    if (lossShare == 0
        || random.nextDouble() >= lossShare
        || request.getCount() != 3
        || request.getText(1).startsWith(ProbeCodec.RESERVED_KEY_PREFIX)) {
      return false;
    }
    byte[] array = request.getArray();
    String line =
        RowCsv.formatLines(
            sink ->
                sink.acceptRow(
                    array,
                    request.getOffset(1),
                    request.getLength(1),
                    array,
                    request.getOffset(2),
                    request.getLength(2)));
    Files.writeString(file, line, StandardOpenOption.APPEND);
    return true;
  }
}
