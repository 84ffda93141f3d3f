package org.lossmeter.adapters.mysql;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapters.ClientTls;
import org.lossmeter.adapters.sql.ProvidedSocketFactory;
import org.lossmeter.adapters.sql.ProvidedTlsFactory;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.common.Endpoint;

/**
 * Connects through MariaDB Connector/J. With one host and no HA mode, it never replays a statement.
 */
final class MysqlConnector implements SqlConnector {
  private final Function<String, Endpoint> endpoints;
  private final DatabaseLogin login;
  private final @Nullable ClientTls tls;

  /** {@code defaultUser} applies unless an attached cluster names its own user. */
  MysqlConnector(AdapterContext context, Function<String, Endpoint> endpoints, String defaultUser) {
    this.endpoints = endpoints;
    tls = ClientTls.of(context);
    login =
        context.resolveLogin(
            new DatabaseLogin(defaultUser, NodeSchema.derivePassword(context.plan())));
  }

  @Override
  public Connection openConnection(String node, Duration timeout) throws SQLException {
    Properties options = new Properties();
    options.setProperty("user", login.user());
    options.setProperty("password", login.password());
    options.setProperty("allowPublicKeyRetrieval", "true");
    // Without this option, the driver keeps the server's default or init_connect's value.
    options.setProperty("autocommit", "true");
    // Ends a transaction that init_connect left open, whatever completion_type is.
    options.setProperty("initSql", "COMMIT AND NO CHAIN NO RELEASE");
    options.setProperty("allowLocalInfile", "false");
    options.setProperty("socketFactory", ProvidedSocketFactory.class.getName());
    options.setProperty("connectTimeout", Long.toString(timeout.toMillis()));
    options.setProperty("socketTimeout", Long.toString(timeout.toMillis()));
    if (tls != null) {
      // The plug-in's sockets verify the certificate and the host name, so the driver need not.
      ProvidedTlsFactory.setThreadTarget(tls, node);
      options.setProperty("tlsSocketType", ProvidedTlsPlugin.TYPE);
      options.setProperty("sslMode", "trust");
    }
    return DriverManager.getConnection(
        "jdbc:mariadb://" + endpoints.apply(node) + "/" + NodeSchema.DATABASE, options);
  }
}
