package org.lossmeter.database.format;

/** Bytes from a file or a connection do not follow their format. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }
}
