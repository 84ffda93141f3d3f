package org.lossmeter.controller;

import org.lossmeter.recording.Invalidity;

/** Ends the attempt without a recording. */
final class AttemptAbortedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  final transient Invalidity invalidity;

  AttemptAbortedException(Invalidity invalidity) {
    super(invalidity.detail());
    this.invalidity = invalidity;
  }
}
