package org.lossmeter.adapters.mysql;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapters.ClientTls;
import org.lossmeter.adapters.sql.ProvidedTlsFactory;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ProcessPlan;
import org.mariadb.jdbc.Configuration;
import org.mariadb.jdbc.NonRegisteringDriver;

/**
 * Connects through MariaDB Connector/J. With one host and no HA mode, it never replays a statement.
 */
final class MysqlConnector implements SqlConnector {
  /**
   * Ends a transaction that init_connect left open, and sets what an ack depends on. A load session
   * keeps the server's other defaults, as an application's does.
   */
  private static final String LOAD_SESSION_SQL =
      """
      COMMIT AND NO CHAIN NO RELEASE;
      SET SESSION TRANSACTION READ WRITE;
      SET SESSION autocommit = 1, completion_type = 'NO_CHAIN', sql_select_limit = 18446744073709551615\
      """;

  /**
   * Also sets every option that can change, truncate or abort a read or an administrative
   * statement.
   */
  private static final String ADMIN_SESSION_SQL =
      LOAD_SESSION_SQL
          + """
      , sql_mode = 'STRICT_ALL_TABLES,NO_ENGINE_SUBSTITUTION', sql_safe_updates = 0, sql_auto_is_null = 0,
        sql_big_selects = 1, default_storage_engine = InnoDB, lock_wait_timeout = 86400,
        innodb_lock_wait_timeout = 50, wait_timeout = 28800, net_write_timeout = 60
        /*!80000 , max_execution_time = 0 */
        /*M! , max_statement_time = 0, query_cache_type = OFF, idle_transaction_timeout = 0,
          idle_readonly_transaction_timeout = 0, idle_write_transaction_timeout = 0 */;
      SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ;
      SET NAMES utf8mb4\
      """;

  /** A capture's account may have no database. */
  private static final String CAPTURE_SESSION_SQL =
      "SET NAMES utf8mb4, sql_select_limit = 18446744073709551615";

  /** For all processes together; under half of the default {@code max_connect_errors}. */
  private static final int MAX_UNANSWERED_HANDSHAKES = 36;

  private static final Map<Endpoint, HandshakeLimiter> LIMITERS = new ConcurrentHashMap<>();

  private final AttemptPlan plan;
  private final boolean limitsHandshakes;
  private final String sessionSql;
  private final Function<String, Endpoint> endpoints;
  private final DatabaseLogin login;
  private final @Nullable ClientTls tls;

  /** The driver parses its options by reflection, which costs more than the login. */
  private final Map<Target, Configuration> configurations = new ConcurrentHashMap<>();

  private record Target(Endpoint address, Duration timeout) {}

  /** {@code defaultUser} applies unless an attached cluster names its own user. */
  private MysqlConnector(
      AdapterContext context,
      Function<String, Endpoint> endpoints,
      String defaultUser,
      String sessionSql) {
    plan = context.plan();
    // Started servers skip name resolution, and so block no host. An endpoint may route the next
    // connection to another node.
    limitsHandshakes =
        plan.settings().database().cluster() != null
            && (plan.settings().database().endpoint() == null
                || sessionSql.equals(ADMIN_SESSION_SQL));
    this.sessionSql = sessionSql;
    this.endpoints = endpoints;
    tls = ClientTls.of(context);
    String password =
        defaultUser.equals(NodeSchema.LOAD_USER)
            ? NodeSchema.deriveLoadPassword(plan)
            : NodeSchema.derivePassword(plan);
    login = context.resolveLogin(new DatabaseLogin(defaultUser, password));
  }

  static MysqlConnector forLoad(AdapterContext context) {
    boolean attached = context.plan().settings().database().cluster() != null;
    return new MysqlConnector(
        context,
        context::resolveEndpoint,
        attached ? NodeSchema.ADMIN_USER : NodeSchema.LOAD_USER,
        LOAD_SESSION_SQL);
  }

  static MysqlConnector forAdmin(AdapterContext context) {
    return new MysqlConnector(
        context, context::resolveAdminEndpoint, NodeSchema.ADMIN_USER, ADMIN_SESSION_SQL);
  }

  static MysqlConnector forCapture(AdapterContext context) {
    return new MysqlConnector(
        context,
        node -> context.plan().getProcess(node).address(),
        NodeSchema.ADMIN_USER,
        CAPTURE_SESSION_SQL);
  }

  /** Like {@link #forAdmin}, but no link fault affects the connections. */
  static MysqlConnector forReads(AdapterContext context) {
    return new MysqlConnector(
        context,
        node -> {
          ProcessPlan process = context.plan().getProcess(node);
          return process.resolvePort(process.selectAdminPort());
        },
        NodeSchema.ADMIN_USER,
        ADMIN_SESSION_SQL);
  }

  DatabaseLogin getLogin() {
    return login;
  }

  /** At a connection limit, all but the load wait up to {@code timeout} for a free connection. */
  @Override
  public Connection openConnection(String node, Duration timeout) throws SQLException {
    AtomicReference<Connection> connection = new AtomicReference<>();
    if (sessionSql.equals(ADMIN_SESSION_SQL)
        && Polling.waitUntil(timeout, () -> tryConnect(node, timeout, connection))) {
      return Objects.requireNonNull(connection.get());
    }
    return connectOnce(node, timeout);
  }

  /** Makes one attempt, on a socket of the calling thread's provider. */
  Connection openUnlimitedConnection(String node, Duration timeout) throws SQLException {
    return connectDriver(node, endpoints.apply(node), timeout);
  }

  private boolean tryConnect(String node, Duration timeout, AtomicReference<Connection> result)
      throws SQLException {
    try {
      result.set(connectOnce(node, timeout));
      return true;
    } catch (SQLException e) {
      if (MysqlErrors.isConnectionLimit(e.getErrorCode())) {
        return false;
      }
      throw e;
    }
  }

  private Connection connectOnce(String node, Duration timeout) throws SQLException {
    if (!limitsHandshakes) {
      return openUnlimitedConnection(node, timeout);
    }
    Endpoint address = plan.getProcess(node).address();
    HandshakeLimiter limiter =
        LIMITERS.computeIfAbsent(
            address, unused -> new HandshakeLimiter(HostBlocking::queryPossible));
    // The relay hides why a connection failed, so it is bypassed unless it applies link faults.
    Endpoint route =
        plan.settings().fault().steps().stream().anyMatch(FaultStep::affectsLinks)
            ? endpoints.apply(node)
            : address;
    return limiter.openConnection(
        Math.max(2, MAX_UNANSWERED_HANDSHAKES / (plan.settings().load().workers() + 1)),
        timeout,
        () -> connectDriver(node, address, HandshakeLimiter.PROBE_TIMEOUT),
        () ->
            sessionSql.equals(ADMIN_SESSION_SQL)
                ? new AbortiveSocket(timeout)
                    .openConnection(() -> connectDriver(node, route, timeout))
                : openUnlimitedConnection(node, timeout));
  }

  private Connection connectDriver(String node, Endpoint address, Duration timeout)
      throws SQLException {
    if (tls != null) {
      ProvidedTlsFactory.setThreadTarget(tls, node);
    }
    Target target = new Target(address, timeout);
    Configuration configuration = configurations.get(target);
    if (configuration == null) {
      configuration = parseConfiguration(address, timeout);
      configurations.put(target, configuration);
    }
    return NonRegisteringDriver.connect(configuration);
  }

  private Configuration parseConfiguration(Endpoint address, Duration timeout) throws SQLException {
    Properties options = new Properties();
    options.setProperty("cacheCodecs", "true");
    options.setProperty("user", login.user());
    options.setProperty("password", login.password());
    options.setProperty("allowPublicKeyRetrieval", "true");
    // Without this option, the driver keeps the server's default or init_connect's value.
    options.setProperty("autocommit", "true");
    options.setProperty("initSql", sessionSql);
    options.setProperty("allowLocalInfile", "false");
    options.setProperty("socketFactory", MysqlSocketFactory.class.getName());
    options.setProperty("connectTimeout", Long.toString(timeout.toMillis()));
    options.setProperty("socketTimeout", Long.toString(timeout.toMillis()));
    if (tls != null) {
      // The plug-in's sockets verify the certificate and the host name, so the driver need not.
      options.setProperty("tlsSocketType", ProvidedTlsPlugin.TYPE);
      options.setProperty("sslMode", "trust");
    }
    return Configuration.parse(
        "jdbc:mariadb://"
            + address
            + "/"
            + (sessionSql.equals(CAPTURE_SESSION_SQL) ? "" : NodeSchema.DATABASE),
        options);
  }
}
