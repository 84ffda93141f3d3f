package org.lossmeter.controller.port;

import org.lossmeter.recording.Recording;

/** A recording whose files are on the controller's machine, and their {@code checksums}. */
public record WrittenRecording(Recording recording, String checksums) {}
