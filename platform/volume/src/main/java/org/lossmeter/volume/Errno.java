package org.lossmeter.volume;

/** Linux's error numbers. */
final class Errno {
  static final int ENOENT = 2;
  static final int EINTR = 4;
  static final int EIO = 5;
  static final int EAGAIN = 11;
  static final int EEXIST = 17;
  static final int ENOSPC = 28;
  static final int ENAMETOOLONG = 36;
  static final int ENOSYS = 38;
  static final int ENOTEMPTY = 39;
  static final int EOPNOTSUPP = 95;

  private Errno() {}

  /** An operation that fails for its caller. Any other exception is a failure of the volume. */
  static final class OperationRefusedException extends Exception {
    private static final long serialVersionUID = 1;

    final int errorNumber;

    OperationRefusedException(int errorNumber) {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
      this.errorNumber = errorNumber;
    }
  }
}
