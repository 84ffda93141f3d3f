package org.lossmeter.volume;

import com.sun.jna.Memory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.lossmeter.process.Libc;
import org.lossmeter.storage.DiscardedWrites;
import org.lossmeter.storage.PowerSupply;
import org.lossmeter.storage.StorageControl;

/**
 * The process behind a {@link Volume}. One thread serves the kernel's requests from the working
 * directory, and answers each command line on standard input with one line. It exits at the end of
 * that input, and at any error of the backing files.
 */
final class VolumeMain {
  static final String REPLY_PREFIX = "done";
  static final String SYNC_COMMAND = "sync";
  static final String CUT_COMMAND = "cut";
  static final String TEAR_COMMAND = "tear";
  static final String PARK_COMMAND = "park";

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long POWER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long RENAME_POLL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
  private static final int POLL_ENTRY_BYTES = 8;
  private static final int POLL_RESULT_OFFSET = 6;
  private static final short POLLIN = 1;

  private final BufferedReader commands =
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
  private final Memory pollEntries = new Memory(2 * POLL_ENTRY_BYTES);
  private final Memory pollTimeout = new Memory(2 * Long.BYTES);
  private final FileContents contents = new FileContents();
  private final WriteCache cache = new WriteCache(contents);
  private final FuseMount mount;
  private final StorageControl faults;
  private final PowerSupply supply;
  private final int nodeNumber;
  private final Volume.WriteMode writeMode;
  private final Pattern exemptFilePattern;
  private final SyncQueue syncs;
  private RequestHandler handler;

  private VolumeMain(String[] arguments) throws IOException {
    mount = new FuseMount(arguments[0]);
    faults = new StorageControl(Path.of(arguments[1]));
    supply = new PowerSupply(Path.of(arguments[2]));
    nodeNumber = Integer.parseInt(arguments[3]);
    writeMode = Volume.WriteMode.valueOf(arguments[4]);
    exemptFilePattern = Pattern.compile(arguments[5]);
    syncs = new SyncQueue(mount, cache, faults, () -> supply.hasPower(nodeNumber));
    handler =
        new RequestHandler(mount, contents, cache, syncs, faults, writeMode, exemptFilePattern);
  }

  /** Arguments: the mount point, then the fields of a {@link Volume.Controls}. */
  public static void main(String[] arguments) {
    try {
      new VolumeMain(arguments).serveRequests();
    } catch (IOException e) {
      System.out.println(e.getClass() == IOException.class ? e.getMessage() : e.toString());
      System.exit(1);
    }
  }

  /**
   * Without power, requests stay in the kernel, where SIGKILL can end them. It cannot end a wait
   * for the writeback of a page, so a killed agent's thread may keep the standard input open.
   */
  private void serveRequests() throws IOException {
    sendReply(mount.mountFilesystem());
    while (true) {
      long timeoutNanos = Math.min(IDLE_TIMEOUT_NANOS, syncs.advanceSyncs());
      boolean powered = supply.hasPower(nodeNumber);
      if (powered && !handler.getRenames().isEmpty()) {
        timeoutNanos = Math.min(timeoutNanos, RENAME_POLL_NANOS);
      }
      awaitInput(powered, powered ? timeoutNanos : Math.min(timeoutNanos, POWER_POLL_NANOS));
      if (pollEntries.getShort(POLL_RESULT_OFFSET) != 0) {
        String command = commands.readLine();
        if (command == null) {
          return;
        }
        sendReply(runCommand(command.split(" ", -1)));
      } else if (supply.hasPower(nodeNumber)) {
        boolean writesBack = !faults.isStalled() && !faults.isFailing();
        long endNanos = System.nanoTime() - (writesBack ? 0 : Long.MAX_VALUE / 2);
        cache.writeBack(endNanos - WriteCache.WRITEBACK_NANOS);
        handler.getTree().commitChanges(endNanos - DirectoryJournal.COMMIT_NANOS);
        boolean hasFlushedRename = handler.getRenames().hasFlushedRename();
        if (!serveRequest() && hasFlushedRename) {
          handler.getRenames().completeRename();
        }
      } else if (Caller.hasAgentExited()) {
        return;
      }
    }
  }

  /** Returns false if no request was waiting. */
  private boolean serveRequest() throws IOException {
    FuseRequest request = mount.readRequest();
    if (request != null) {
      handler.handleRequest(request);
    }
    return request != null;
  }

  /** Waits for a command, for a request if {@code readsRequests}, or for the timeout. */
  private void awaitInput(boolean readsRequests, long timeoutNanos) {
    setPollEntry(0, /* descriptor= */ 0);
    setPollEntry(POLL_ENTRY_BYTES, mount.getDescriptor());
    pollTimeout.setLong(0, 0);
    pollTimeout.setLong(Long.BYTES, timeoutNanos);
    Libc.ppoll(pollEntries, readsRequests ? 2 : 1, pollTimeout, null);
  }

  private void setPollEntry(int offset, int descriptor) {
    pollEntries.setInt(offset, descriptor);
    pollEntries.setShort(offset + Integer.BYTES, POLLIN);
    pollEntries.setShort(offset + POLL_RESULT_OFFSET, (short) 0);
  }

  private String runCommand(String[] words) throws IOException {
    return switch (words[0]) {
      case SYNC_COMMAND -> {
        // syncfs(2) may return while the dirty pages are still queued.
        boolean served = true;
        while (served) {
          served = supply.hasPower(nodeNumber) && serveRequest();
        }
        cache.markAllDurable();
        yield "";
      }
      case CUT_COMMAND, TEAR_COMMAND -> {
        syncs.abortSyncs();
        mount.unmountFilesystem();
        DiscardedWrites discarded =
            cache.discardChanges(
                words[0].equals(TEAR_COMMAND) ? new Random(Long.parseLong(words[1])) : null);
        handler.getTree().discardChanges();
        contents.closeChannels();
        handler =
            new RequestHandler(mount, contents, cache, syncs, faults, writeMode, exemptFilePattern);
        yield mount.mountFilesystem() + " " + discarded.byteCount() + " " + discarded.tornCount();
      }
      case PARK_COMMAND -> Boolean.toString(new Caller(Integer.parseInt(words[1])).parkThread());
      default -> throw new IOException("unknown command " + words[0]);
    };
  }

  private static void sendReply(String result) {
    System.out.println(REPLY_PREFIX + " " + result);
  }
}
