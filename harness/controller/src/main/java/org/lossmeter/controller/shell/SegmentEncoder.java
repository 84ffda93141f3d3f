package org.lossmeter.controller.shell;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.io.output.DeferredFileOutputStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.RecordingArchive;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;

/** Encodes a segment once for the consecutive calls to all agents. Calls come from one thread. */
final class SegmentEncoder {
  /** A smaller archive needs no disk, whose failure it must outlast. */
  private static final int MAX_BYTES_IN_MEMORY = 16 << 20;

  private final Path directory;
  private @Nullable Archive latest;

  private record Archive(SegmentId id, CompletableFuture<DeferredFileOutputStream> content) {}

  /** {@code directory} is deleted with the attempt's data. */
  SegmentEncoder(Path directory) {
    this.directory = directory;
  }

  CompletableFuture<InputStream> openArchive(HistorySegment segment) {
    if (latest == null || !latest.id().equals(segment.id())) {
      latest = new Archive(segment.id(), BlockingTasks.callAsync(() -> encodeSegment(segment)));
    }
    return latest.content().thenApply(content -> Uncheck.get(content::toInputStream));
  }

  private DeferredFileOutputStream encodeSegment(HistorySegment segment) throws IOException {
    DeferredFileOutputStream content =
        DeferredFileOutputStream.builder()
            .setThreshold(MAX_BYTES_IN_MEMORY)
            .setDirectory(directory)
            .setPrefix("segment")
            .get();
    RecordingArchive.write(segment.recording(), content);
    return content;
  }
}
