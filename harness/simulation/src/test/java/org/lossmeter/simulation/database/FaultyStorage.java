package org.lossmeter.simulation.database;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.lossmeter.storage.Storage;
import org.lossmeter.storage.StorageFile;

/** A process's view of its disk, which can lose power in the middle of any sequence of writes. */
final class FaultyStorage implements Storage {
  /** Unwinds the process's stack at the instant of the power cut. */
  static final class PowerCutException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final Storage disk;
  private final InjectedBug bug;
  private long remainingWriteCount = Long.MAX_VALUE;
  private int termWriteCount;
  private long syncCount;

  FaultyStorage(Storage disk, InjectedBug bug) {
    this.disk = disk;
    this.bug = bug;
  }

  long getSyncCount() {
    return syncCount;
  }

  void cutPowerAfter(long writeCount) {
    remainingWriteCount = writeCount;
  }

  @Override
  public StorageFile openFile(String name) throws IOException {
    StorageFile file = disk.openFile(name);
    return new StorageFile() {
      @Override
      public long getLength() {
        return file.getLength();
      }

      @Override
      public void append(ByteBuffer source) throws IOException {
        countWrite();
        file.append(source);
      }

      @Override
      public int read(ByteBuffer destination, long position) throws IOException {
        return file.read(destination, position);
      }

      @Override
      public String readVersion(long startOffset, long endOffset) throws IOException {
        return file.readVersion(startOffset, endOffset);
      }

      @Override
      public boolean isSynced() {
        return file.isSynced();
      }

      @Override
      public void sync() throws IOException {
        countWrite();
        syncCount++;
        if (bug != InjectedBug.ACK_BEFORE_FSYNC) {
          file.sync();
        }
      }

      @Override
      public void truncate(long length) throws IOException {
        countWrite();
        file.truncate(length);
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles();
  }

  @Override
  public void deleteFile(String name) throws IOException {
    countWrite();
    disk.deleteFile(name);
  }

  @Override
  public void replaceFile(String name, byte[] content) throws IOException {
    countWrite();
    syncCount++;
    if (bug != InjectedBug.TERM_NOT_DURABLE || !name.equals("term") || ++termWriteCount <= 2) {
      disk.replaceFile(name, content);
    }
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    return disk.readFile(name);
  }

  private void countWrite() throws PowerCutException {
    if (remainingWriteCount-- <= 0) {
      throw new PowerCutException();
    }
  }
}
