package org.lossmeter.adapters.mysql;

import java.math.BigInteger;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.sql.AccountTable;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.WorkloadType;

/**
 * Confirms, without a write, that an attached node can hold, replicate and return the probe data. A
 * statement that a replica cannot apply would stop the replication of all its data.
 */
record AttachedNodeCheck(
    AttemptPlan plan, Flavor flavor, String node, SqlSession session, ServerVariables variables) {
  /** The controller's three, the run's marker, and one for an inspection or a read. */
  private static final long ADMINISTRATIVE_SESSIONS = 5;

  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);

  private static final Pattern OVERRIDING_GRANT =
      Pattern.compile(
          "GRANT [\\w ,]*\\b(ALL PRIVILEGES|SUPER|CONNECTION_ADMIN)\\b[\\w ,]* ON \\*\\.\\* ");

  /** A client stops adding rows to a commit at 48 KiB. */
  private static final int MAX_BATCH_BYTES = 48 << 10;

  private static final long ROW_OVERHEAD_BYTES = 128;
  private static final long ACCOUNT_BYTES = 32;
  private static final int MAX_ACCOUNTS_PER_STATEMENT = 5_000;

  /**
   * Throws a {@link PermanentSetupException} that names the first conflicting setting. Returns the
   * filters that let the probe data pass, but not all other data.
   *
   * @param channels those on which the node replicates from the cluster
   */
  List<String> checkNode(List<SqlRow> channels) throws SQLException, PermanentSetupException {
    // Throws without the SELECT privilege.
    NodeSchema.hasTable(session, ProbeTable.forAttempt(plan.attemptId()).name());
    checkConnectionLimits();
    checkSizeLimits();
    checkReadOnly();
    if (flavor instanceof MariadbFlavor
        && session
            .queryRows(
                "SELECT 1 FROM information_schema.plugins WHERE plugin_name = 'partition' AND plugin_status = 'ACTIVE'")
            .isEmpty()) {
      throw createRefusal("partition=OFF", "it cannot create the partitioned probe table");
    }
    List<String> filters = new ArrayList<>(checkFilters(flavor.queryBinaryLogStatus(session)));
    for (SqlRow channel : channels) {
      filters.addAll(checkFilters(channel));
      if (flavor instanceof MysqlFlavor) {
        checkApplierAccount(channel.getText("Channel_Name"));
      }
    }
    return filters;
  }

  /**
   * Any node may have to serve every client. No pooler can share their sessions, because each holds
   * a named lock.
   */
  private void checkConnectionLimits() throws SQLException, PermanentSetupException {
    LoadSettings load = plan.settings().load();
    long ownCount =
        load.clients() / load.clientsPerConnection()
            + load.applicationClients()
            + load.workers()
            + ADMINISTRATIVE_SESSIONS;
    long otherCount =
        sampleOtherConnections(Long.parseLong(variables.getText("max_connections")) - ownCount);
    String consequence =
        "it cannot serve load.clients=%s, which needs %s connections"
            .formatted(load.clients(), ownCount);
    requireAtLeast(
        "max_connections",
        ownCount + otherCount,
        consequence + " beside the " + otherCount + " of other accounts");
    // The session's value includes the account's own limit.
    long accountLimit = Long.parseLong(session.queryText("SELECT @@max_user_connections"));
    if (accountLimit > 0 && accountLimit < ownCount) {
      throw createRefusal("max_user_connections=" + accountLimit, consequence);
    }
  }

  /**
   * Returns the first count of other accounts' connections that is at most {@code maxCount}, or the
   * last one. A load connection has no account during its handshake, so one sample may be too high.
   */
  private long sampleOtherConnections(long maxCount) throws SQLException {
    AtomicLong otherCount = new AtomicLong();
    Polling.waitUntil(
        maxCount < 0 ? Duration.ZERO : HANDSHAKE_TIMEOUT,
        () -> {
          otherCount.set(countOtherConnections());
          return otherCount.get() <= maxCount;
        });
    return otherCount.get();
  }

  private long countOtherConnections() throws SQLException {
    return ConnectionReserve.countConnections(session)
        - Long.parseLong(
            session.queryText(
                "SELECT COUNT(*) FROM information_schema.processlist WHERE user = SUBSTRING_INDEX(USER(), '@', 1)"));
  }

  private void checkReadOnly() throws SQLException, PermanentSetupException {
    if (hasOverridingGrant() || (variables.isEnabled("read_only") && canStartWrite())) {
      throw createRefusal(
          "given lossmeter's account a privilege that overrides read_only",
          "the load would write to a demoted primary and break its replication; use an account without SUPER, CONNECTION_ADMIN and READ_ONLY ADMIN");
    }
  }

  /** With super_read_only, MySQL refuses every account. The grants include the active roles'. */
  private boolean hasOverridingGrant() throws SQLException {
    return flavor instanceof MysqlFlavor
        && session.queryRows("SHOW GRANTS").stream()
            .flatMap(row -> row.values().values().stream())
            .anyMatch(grant -> OVERRIDING_GRANT.matcher(grant).lookingAt());
  }

  /** A read-only server refuses this statement to every account whose writes it refuses. */
  private boolean canStartWrite() throws SQLException {
    try {
      session.executeStatement("START TRANSACTION READ WRITE");
    } catch (SQLException e) {
      if (e.getErrorCode() == MysqlErrors.OPTION_PREVENTS_STATEMENT) {
        return false;
      }
      throw e;
    }
    session.executeStatement("ROLLBACK AND NO CHAIN NO RELEASE");
    return true;
  }

  private void checkSizeLimits() throws PermanentSetupException {
    LoadSettings load = plan.settings().load();
    long rowBytes = load.computeMaxPayloadBytes() + ROW_OVERHEAD_BYTES;
    // A statement holds its rows in hexadecimal.
    long commitBytes =
        2
            * Math.min(
                MAX_BATCH_BYTES + rowBytes,
                Objects.requireNonNullElse(load.writesPerCommit(), 1) * rowBytes);
    long statementBytes =
        Math.max(
            commitBytes, ACCOUNT_BYTES * Math.min(load.accounts(), MAX_ACCOUNTS_PER_STATEMENT));
    long transactionBytes = Math.max(commitBytes, ACCOUNT_BYTES * load.accounts());
    for (String name : List.of("max_allowed_packet", "replica_max_allowed_packet")) {
      requireAtLeast(
          name, statementBytes, "a statement of " + statementBytes + " bytes would fail");
    }
    requireAtLeast(
        "max_binlog_cache_size",
        transactionBytes,
        "a transaction of " + transactionBytes + " bytes would fail");
  }

  private void requireAtLeast(String name, long minimum, String consequence)
      throws PermanentSetupException {
    if (variables.hasVariable(name)
        && new BigInteger(variables.getText(name)).compareTo(BigInteger.valueOf(minimum)) < 0) {
      throw createRefusal(
          variables.getServerName(name) + "=" + variables.getText(name), consequence);
    }
  }

  /** {@code status} is that of the binary log or of a channel. */
  private List<String> checkFilters(SqlRow status) throws PermanentSetupException {
    List<String> tables = new ArrayList<>(List.of(ProbeTable.forAttempt(plan.attemptId()).name()));
    if (plan.settings().load().workload() == WorkloadType.TRANSFER) {
      tables.add(AccountTable.forAttempt(plan.attemptId()).name());
    }
    ReplicationFilters filters = ReplicationFilters.parseStatus(status, flavor, variables);
    for (String table : tables) {
      Optional<ServerOption> filter = filters.findExclusion(NodeSchema.DATABASE, table);
      if (filter.isPresent()) {
        throw createRefusal(
            filter.get().name() + "=" + filter.get().value(),
            "the tables of the database " + NodeSchema.DATABASE + " would not replicate");
      }
    }
    return filters.options().stream()
        .filter(option -> ReplicationFilters.isFilter(option.getVariableName()))
        .map(option -> "%s has %s=%s".formatted(node, option.name(), option.value()))
        .toList();
  }

  private void checkApplierAccount(String channel) throws SQLException, PermanentSetupException {
    String account;
    try {
      account =
          session.queryText(
              "SELECT MAX(privilege_checks_user) FROM performance_schema.replication_applier_configuration WHERE channel_name = ?",
              channel);
    } catch (SQLException e) {
      if (e.getErrorCode() == MysqlErrors.TABLE_ACCESS_DENIED) {
        throw new PermanentSetupException(
            node
                + ": lossmeter's account needs SELECT ON performance_schema.replication_applier_configuration,"
                + " because the probe table would stop an applier that has a PRIVILEGE_CHECKS_USER",
            e);
      }
      throw e;
    }
    if (account.isEmpty()) {
      return;
    }
    Set<String> global =
        queryPrivileges("information_schema.user_privileges WHERE grantee = ?", account);
    Set<String> local =
        queryPrivileges(
            "information_schema.schema_privileges WHERE grantee = ? AND '%s' LIKE table_schema"
                .formatted(NodeSchema.DATABASE),
            account);
    List<String> missing = new ArrayList<>();
    // A replicated CREATE TABLE sets restricted session variables, and ignores a schema's grant.
    if (Collections.disjoint(
        global, Set.of("SESSION_VARIABLES_ADMIN", "SYSTEM_VARIABLES_ADMIN", "SUPER"))) {
      missing.add("SESSION_VARIABLES_ADMIN ON *.*");
    }
    if (!global.contains("CREATE")) {
      missing.add("CREATE ON *.*");
    }
    boolean transfers = plan.settings().load().workload() == WorkloadType.TRANSFER;
    for (String name : transfers ? List.of("INSERT", "UPDATE", "DELETE") : List.of("INSERT")) {
      if (!global.contains(name) && !local.contains(name)) {
        missing.add(name + " ON " + NodeSchema.DATABASE + ".*");
      }
    }
    if (!missing.isEmpty()) {
      throw createRefusal(
          "PRIVILEGE_CHECKS_USER=" + account,
          "its applier stops unless that account has %s; grant them directly, and SELECT on mysql.* to lossmeter's account so that it can see them"
              .formatted(String.join(", ", missing)));
    }
  }

  private Set<String> queryPrivileges(String fromClause, String account) throws SQLException {
    Set<String> names = new HashSet<>();
    for (SqlRow grant :
        session.queryRows("SELECT privilege_type AS name FROM " + fromClause, account)) {
      names.add(grant.getText("name"));
    }
    return names;
  }

  private PermanentSetupException createRefusal(String setting, String consequence) {
    return new PermanentSetupException("%s has %s, so %s".formatted(node, setting, consequence));
  }
}
