package org.lossmeter.adapters.postgresql;

import static org.lossmeter.adapters.postgresql.PostgresqlSetup.DATA_DIRECTORY;
import static org.lossmeter.adapters.postgresql.PostgresqlSetup.STANDBY_FILE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.server.ServerRecovery;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Polling;
import org.lossmeter.recording.observation.RestoreObservation;

/**
 * Makes a node a standby of the primary by the first of these that works: a start, pg_rewind,
 * pg_basebackup.
 */
record StandbyRestore(RestoreRequest request, ServerDirectory directory, SqlSessionPool pool) {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(60);

  /** A standby that neither streams nor replays anything for this long cannot follow. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(2);

  /**
   * A rewound or copied node has not diverged. It streams only after it has replayed the copied
   * WAL, and retries a refused connection after 5 s.
   */
  private static final Duration COPY_PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  /** Exists while the data directory is unusable, and holds the node's term meanwhile. */
  private static final String SAVED_TERM_FILE = "restore.conf";

  /** pg_rewind reads that file only for a crash recovery, which the clean stop precludes. */
  private static final int CONFIG_FILE_OPTION_VERSION = 150_000;

  private static final String START_FAILURE = "the server does not start on its own files";

  void restoreStandby() throws IOException {
    Path serverProgram =
        ServerPrograms.findProgram(request.node(), PostgresqlAdapter.SERVER_PROGRAM).toRealPath();
    Endpoint source = request.node().plan().getProcess(request.primary()).address();
    Position target = queryPrimaryPosition();
    if (Files.exists(directory.resolveLocalPath(SAVED_TERM_FILE))) {
      rebuildData(source, serverProgram, new IOException("an earlier restore was interrupted"));
      return;
    }
    if (directory.isDamaged()) {
      // pg_rewind finds the changed pages in the WAL, which may have lost records.
      rebuildData(source, serverProgram, new IOException("a wipe step changed its files"));
      return;
    }
    if (Files.exists(directory.resolveLocalPath(STANDBY_FILE))
        && startAndFollow(target, PROGRESS_TIMEOUT)) {
      return;
    }
    if (!startOnOwnTimeline()) {
      request.reportObservation(RestoreObservation.Kind.UNREADABLE, 0, START_FAILURE);
      rebuildData(source, serverProgram, new IOException(START_FAILURE));
      return;
    }
    RestoreCheck.reportDamage(request);
    if (queryState().applied().term() <= target.term() && hasAbandonedTerm()) {
      // pg_rewind takes two timelines with the same ID for one.
      rebuildData(
          source,
          serverProgram,
          new IOException("a later primary may have reused the ID of its timeline"));
      return;
    }
    try {
      rewindData(source, serverProgram, target.term());
      startCopy(target);
    } catch (IOException failure) {
      rebuildData(source, serverProgram, failure);
    }
  }

  /**
   * Returns whether the node runs as a standby. One that has diverged refuses to start on a later
   * timeline.
   */
  private boolean startOnOwnTimeline() throws IOException {
    if (!request.process().isRunning() || !Files.exists(directory.resolveLocalPath(STANDBY_FILE))) {
      request.process().killProcess();
      directory.writeFile(
          PostgresqlSetup.PARAMETER_FILE,
          readTermLine()
              + "\n"
              + ServerParameters.formatLine("recovery_target_timeline", "current"));
      directory.writeFile(STANDBY_FILE, "");
    }
    return startStandby();
  }

  /** Returns false if the server exits instead of accepting queries. */
  private boolean startStandby() throws IOException {
    if (!request.process().startProcess()) {
      return false;
    }
    try {
      ServerRecovery.startServer(request.process(), () -> queryState().inRecovery());
      return true;
    } catch (IOException e) {
      if (request.process().isRunning()) {
        throw e;
      }
      return false;
    }
  }

  private void rebuildData(Endpoint source, Path serverProgram, IOException cause)
      throws IOException {
    // The data is deleted only while there is a primary to copy.
    Position target = queryPrimaryPosition();
    request.stopForRebuild(cause);
    prepareOverwrite();
    directory.deleteRecursively(DATA_DIRECTORY);
    PostgresqlSetup.copyData(source, directory, serverProgram);
    startCopy(target);
  }

  private Position queryPrimaryPosition() throws IOException {
    WalState state = pool.runQuery(request.primary(), QUERY_TIMEOUT, WalState::queryState);
    if (!state.writable()) {
      throw new IOException(request.primary() + " is not the primary");
    }
    return state.applied();
  }

  private void rewindData(Endpoint source, Path serverProgram, long timeline) throws IOException {
    // pg_rewind cannot run crash recovery on a standby.
    request
        .process()
        .stopProcess(
            () ->
                directory.runProgram(
                    List.of(
                        serverProgram.resolveSibling("pg_ctl").toString(),
                        "stop",
                        "--pgdata=" + DATA_DIRECTORY)));
    request.reportObservation(
        RestoreObservation.Kind.REWOUND, 0, "pg_rewind from " + request.primary());
    // Before version 16, pg_rewind takes the source's timeline from its last checkpoint.
    pool.runUpdate(
        request.primary(),
        QUERY_TIMEOUT,
        session -> {
          if (session
                  .queryRow("SELECT timeline_id FROM pg_control_checkpoint()")
                  .getLong("timeline_id")
              != timeline) {
            DelegatedCommands.runCheckpoint(session);
          }
        });
    prepareOverwrite();
    List<String> command =
        new ArrayList<>(
            List.of(
                serverProgram.resolveSibling("pg_rewind").toString(),
                "--target-pgdata=" + DATA_DIRECTORY,
                "--source-server=" + PostgresqlSetup.formatConnection(source)));
    if (new ServerProgram(serverProgram).queryVersionNumber() >= CONFIG_FILE_OPTION_VERSION) {
      command.add(
          "--config-file=" + directory.resolveServerPath(PostgresqlSetup.CONFIGURATION_FILE));
    }
    directory.runProgram(command);
  }

  private void prepareOverwrite() throws IOException {
    PostgresqlSetup.removeLockFile(directory);
    if (!Files.exists(directory.resolveLocalPath(SAVED_TERM_FILE))) {
      directory.writeFile(SAVED_TERM_FILE, readTermLine());
    }
  }

  private String readTermLine() throws IOException {
    return Files.readAllLines(directory.resolveLocalPath(PostgresqlSetup.PARAMETER_FILE)).stream()
        .filter(line -> line.startsWith(ServerParameters.TERM_RECORD))
        .collect(Collectors.joining("\n"));
  }

  /** Replaces the copied parameters, which hold the primary's role, and starts the node. */
  private void startCopy(Position target) throws IOException {
    String connection =
        ServerParameters.formatPrimaryConnection(
            request.node().plan(), request.node().name(), request.primary());
    Path savedTerm = directory.resolveLocalPath(SAVED_TERM_FILE);
    directory.writeFile(
        PostgresqlSetup.PARAMETER_FILE,
        Files.readString(savedTerm)
            + "\n"
            + ServerParameters.formatLine("primary_conninfo", connection));
    directory.writeFile(STANDBY_FILE, "");
    Files.delete(savedTerm);
    DurableFiles.syncParent(savedTerm);
    if (!startAndFollow(target, COPY_PROGRESS_TIMEOUT)) {
      throw new IOException(
          request.node().name()
              + " does not replay the WAL of "
              + request.primary()
              + " up to "
              + target);
    }
  }

  /** Returns whether the node streams the timeline of {@code target} and has replayed up to it. */
  private boolean startAndFollow(Position target, Duration progressTimeout) throws IOException {
    return startStandby()
        && pool.runQuery(
            request.node().name(),
            QUERY_TIMEOUT,
            session -> {
              ServerSession server = new ServerSession(session, QUERY_TIMEOUT);
              server.reloadConfiguration();
              return server.runWithoutApplyDelay(
                  unused -> awaitReplay(server, target, progressTimeout));
            });
  }

  private boolean awaitReplay(ServerSession server, Position target, Duration progressTimeout)
      throws SQLException, IOException {
    long replayedOffset;
    do {
      replayedOffset = queryState().applied().offset();
      if (Polling.waitUntil(progressTimeout, () -> server.hasReplayed(target))) {
        return true;
      }
    } while (queryState().applied().offset() > replayedOffset && replayedOffset < target.offset());
    return false;
  }

  private boolean hasAbandonedTerm() throws IOException {
    return pool.runQuery(request.node().name(), QUERY_TIMEOUT, WalTerms::queryTerms)
        .isAbandonedBy(pool.runQuery(request.primary(), QUERY_TIMEOUT, WalTerms::queryTerms));
  }

  private WalState queryState() throws IOException {
    return pool.runQuery(request.node().name(), QUERY_TIMEOUT, WalState::queryState);
  }
}
