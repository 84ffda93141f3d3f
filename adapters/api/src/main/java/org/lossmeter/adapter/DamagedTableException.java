package org.lossmeter.adapter;

import java.io.IOException;

/** The server has refused a read because a table's files are missing or corrupt. */
public final class DamagedTableException extends IOException {
  private static final long serialVersionUID = 1;

  public DamagedTableException(String message) {
    super(message);
  }
}
