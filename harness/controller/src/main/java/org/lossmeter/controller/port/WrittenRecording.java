package org.lossmeter.controller.port;

import java.util.concurrent.CompletableFuture;
import org.lossmeter.recording.Recording;

/**
 * A recording, and the {@code checksums} of its files on the controller's machine. That future is
 * complete, and has failed if the files could not be written.
 */
public record WrittenRecording(Recording recording, CompletableFuture<String> checksums) {
  public WrittenRecording(Recording recording, String checksums) {
    this(recording, CompletableFuture.completedFuture(checksums));
  }
}
