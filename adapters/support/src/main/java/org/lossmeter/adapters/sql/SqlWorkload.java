package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.UserSql;

/** Creates what the {@code load.*} settings need in the database, and each commit's statements. */
public final class SqlWorkload {
  static final int ANY_ROW_COUNT = -1;

  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(60);

  /** The SQLSTATE classes of a wrong statement, as opposed to an unavailable server. */
  private static final Pattern STATEMENT_ERROR =
      Pattern.compile("(0A|2[0-3]|2D|2F|3F|42|45|P0)...");

  /** Only a procedure can end a transaction and begin another, which no reply would show. */
  private static final Pattern PROCEDURE_CALL = Pattern.compile("(?i)\\bcall\\b");

  /** The release fails unless the transaction that inserted the probes is still open. */
  private static final String SET_SAVEPOINT = "SAVEPOINT lossmeter_probes";

  private static final String RELEASE_SAVEPOINT = "RELEASE " + SET_SAVEPOINT;

  /** A statement, and the number of rows that it must change. */
  record Step(String sql, int expectedRowCount, boolean insertsProbes) {}

  private final LoadSettings load;
  private final UserSql userSql;
  private final @Nullable ApplicationSql application;
  private final SqlDialect dialect;
  private final Workload workload;
  private final String insertPrefix;
  private final String literalPrefix;
  private final boolean callsProcedure;

  SqlWorkload(String attemptId, LoadSettings load, UserSql userSql, SqlDialect dialect) {
    this(attemptId, load, userSql, null, dialect);
  }

  private SqlWorkload(
      String attemptId,
      LoadSettings load,
      UserSql userSql,
      @Nullable ApplicationSql application,
      SqlDialect dialect) {
    this.application = application;
    this.load = load;
    this.userSql = userSql;
    this.dialect = dialect;
    callsProcedure = userSql.transaction().stream().anyMatch(PROCEDURE_CALL.asPredicate());
    workload = Workload.of(attemptId, load);
    insertPrefix =
        "INSERT INTO %s (%s,%s) VALUES "
            .formatted(
                ProbeTable.forAttempt(attemptId).name(),
                ProbeTable.KEY_COLUMN,
                ProbeTable.VALUE_COLUMN);
    literalPrefix = dialect.getBinaryLiteralPrefix();
  }

  public static SqlWorkload of(AdapterContext context, SqlDialect dialect) {
    TrialSettings settings = context.plan().settings();
    return new SqlWorkload(
        context.plan().attemptId(),
        settings.load(),
        context.localConfiguration().resolveSql(settings),
        ApplicationSql.find(context).orElse(null),
        dialect);
  }

  /**
   * Creates the accounts, runs the user's set-up statements, and tries the user's transaction
   * without committing it. It may be repeated.
   */
  public void prepareDatabase(SqlConnector connector, String primary) throws IOException {
    prepareDatabase(connector, connector, primary);
  }

  /** Tries the transaction in a new session of {@code loadConnector}, as the load will run it. */
  public void prepareDatabase(SqlConnector connector, SqlConnector loadConnector, String primary)
      throws IOException {
    if (application != null) {
      application.prepareDatabase(connector, dialect, primary);
    }
    if (!usesTransactions()) {
      return;
    }
    try (SqlSessionPool pool = new SqlSessionPool(connector);
        SqlSessionPool loadPool = new SqlSessionPool(loadConnector)) {
      pool.runUpdate(
          primary,
          SETUP_TIMEOUT,
          session -> {
            workload.createTables(session, dialect.getTableOptions());
            dialect.prepareUserSetup(session);
            runSqlList(session, "setup", userSql.setup());
          });
      loadPool.runUpdate(
          primary,
          SETUP_TIMEOUT,
          session -> {
            session.executeStatement("START TRANSACTION");
            session.executeStatement(SET_SAVEPOINT);
            runSqlList(session, "transaction", userSql.transaction());
            confirmSameTransaction(session);
            session.executeStatement("ROLLBACK");
          });
    }
  }

  int getWritesPerCommit() {
    return Objects.requireNonNullElse(load.writesPerCommit(), 1);
  }

  boolean hasIdempotencyKey() {
    return load.retries() > 0;
  }

  /**
   * Returns the statements of one commit, whose last reply is the ack. The probes come first, so
   * that a retry meets its idempotency key before it has any other effect.
   */
  List<Step> listSteps(List<WriteQueue.Write> writes) {
    Step insert = new Step(formatInsert(writes), writes.size(), true);
    if (!usesTransactions()) {
      return List.of(insert);
    }
    List<Step> steps = new ArrayList<>(List.of(createStep("START TRANSACTION"), insert));
    workload.formatUpdates(writes).forEach(update -> steps.add(new Step(update, 1, false)));
    List<Step> userSteps = new ArrayList<>();
    for (WriteQueue.Write write : writes) {
      int clientId = write.parseClientId();
      long sequence = write.parseSequence();
      userSql
          .transaction()
          .forEach(sql -> userSteps.add(createStep(bindVariables(sql, clientId, sequence))));
    }
    if (callsProcedure) {
      userSteps.add(0, createStep(SET_SAVEPOINT));
      userSteps.add(createStep(RELEASE_SAVEPOINT));
    }
    steps.addAll(userSteps);
    // The comment distinguishes a session's commits in the server's process list.
    steps.add(
        createStep(
            "COMMIT /* "
                + writes.get(0).parseClientId()
                + "."
                + writes.get(0).parseSequence()
                + " */ AND NO CHAIN"));
    return steps;
  }

  String formatInsert(List<WriteQueue.Write> writes) {
    StringJoiner rows = new StringJoiner(",", insertPrefix, "");
    for (WriteQueue.Write write : writes) {
      rows.add(
          "(" + literalPrefix + write.keyHex() + "'," + literalPrefix + write.valueHex() + "')");
    }
    return rows.toString();
  }

  private void confirmSameTransaction(SqlSession session) throws SQLException, IOException {
    try {
      session.executeStatement(RELEASE_SAVEPOINT);
    } catch (SQLException e) {
      if (isStatementError(e)) {
        throw new PermanentSetupException(
            "a procedure in sql.%s.transaction commits or rolls back the transaction"
                .formatted(load.sql()),
            e);
      }
      throw e;
    }
  }

  private static boolean isStatementError(SQLException error) {
    return STATEMENT_ERROR.matcher(String.valueOf(error.getSQLState())).matches();
  }

  boolean usesTransactions() {
    return workload.hasDerivedState() || load.sql() != null;
  }

  private static Step createStep(String sql) {
    return new Step(sql, ANY_ROW_COUNT, false);
  }

  private String bindVariables(String sql, int clientId, long sequence) {
    return workload
        .bindVariables(sql, clientId, sequence)
        .replace("${client_id}", Integer.toString(clientId))
        .replace("${sequence}", Long.toString(sequence));
  }

  /** A failure omits the server's message, which can quote a secret from the statement. */
  static IOException describeFailure(String statementName, SQLException error) {
    String message =
        "%s failed with SQLSTATE %s and error code %s"
            .formatted(statementName, error.getSQLState(), error.getErrorCode());
    return isStatementError(error)
        ? new PermanentSetupException(message)
        : new IOException(message);
  }

  private void runSqlList(SqlSession session, String listName, List<String> statements)
      throws IOException {
    runUserStatements(
        session,
        "sql." + load.sql() + "." + listName,
        statements.stream().map(sql -> bindVariables(sql, 0, 0)).toList());
  }

  static void runUserStatements(SqlSession session, String listName, List<String> statements)
      throws IOException {
    for (int index = 0; index < statements.size(); index++) {
      try (Statement statement = session.connection().createStatement()) {
        statement.setEscapeProcessing(false);
        statement.execute(statements.get(index));
      } catch (SQLException e) {
        throw describeFailure("statement " + (index + 1) + " of " + listName, e);
      }
    }
  }
}
