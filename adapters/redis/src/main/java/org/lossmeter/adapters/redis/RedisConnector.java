package org.lossmeter.adapters.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.ClientTls;
import org.lossmeter.adapters.resp.RespDialect;
import org.lossmeter.adapters.resp.RespErrors;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.TrialSettings;
import redis.clients.jedis.BuilderFactory;
import redis.clients.jedis.ClientSetInfoConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/**
 * Runs blocking commands through Jedis. Each call has its own connection, because a failover tool
 * may close all of a server's connections. Thread-safe.
 */
final class RedisConnector {
  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final String DEFAULT_USER = "default";
  private static final int SCAN_COUNT = 10_000;
  private static final Pattern PERMANENT_ERROR =
      Pattern.compile(
          "WRONGPASS|NOAUTH|NOPERM|DENIED|MOVED|ERR (AUTH|unknown command|wrong number)");

  private final AdapterContext context;
  private final DatabaseLogin login;
  private final @Nullable ClientTls tls;

  interface Query<T> {
    T runQuery(Jedis jedis) throws IOException;
  }

  interface SocketTask {
    void runTask(Socket socket) throws IOException;
  }

  private interface ConnectionQuery<T> {
    T runQuery(Jedis jedis, Socket socket) throws IOException;
  }

  RedisConnector(AdapterContext context) {
    this.context = context;
    tls = ClientTls.of(context);
    login = context.resolveLogin(new DatabaseLogin(DEFAULT_USER, context.plan().token()));
  }

  /** Returns the start of every key that this attempt writes. */
  String getKeyPrefix() {
    return getLoadClientName() + ":";
  }

  String getLoadClientName() {
    return "lossmeter-" + context.plan().attemptId();
  }

  /** A write that a {@code WAIT} or {@code WAITAOF} follows is acknowledged by that command. */
  RespDialect createLoadDialect() {
    TrialSettings settings = context.plan().settings();
    int replicaCount = settings.replication().countAwaitedReplicas(settings.database().nodes());
    return new RespDialect(
        List.of(
            List.of("AUTH", login.user(), login.password()),
            List.of("CLIENT", "SETNAME", getLoadClientName())),
        createConfirmation(settings),
        replicaCount,
        getKeyPrefix());
  }

  /** Returns the command that follows the load's writes, which is empty if there is none. */
  static List<String> createConfirmation(TrialSettings settings) {
    int replicaCount = settings.replication().countAwaitedReplicas(settings.database().nodes());
    if (settings.load().waitForFsync()) {
      return List.of("WAITAOF", "1", Integer.toString(replicaCount), "0");
    }
    return replicaCount > 0 ? List.of("WAIT", Integer.toString(replicaCount), "0") : List.of();
  }

  /** Returns the attempt's keys, each once although SCAN may repeat one. */
  Set<String> scanKeys(Jedis jedis) {
    Set<String> keys = new HashSet<>();
    ScanParams parameters = new ScanParams().match(getKeyPrefix() + "*").count(SCAN_COUNT);
    String cursor = ScanParams.SCAN_POINTER_START;
    do {
      ScanResult<String> result = jedis.scan(cursor, parameters);
      keys.addAll(result.getResult());
      cursor = result.getCursor();
    } while (!cursor.equals(ScanParams.SCAN_POINTER_START));
    return keys;
  }

  String queryParameter(String node, String name) throws IOException {
    return runQuery(node, STATUS_TIMEOUT, jedis -> jedis.configGet(name).getOrDefault(name, ""));
  }

  ServerInfo queryInfo(String node) throws IOException {
    return ServerInfo.parseReply(
        BuilderFactory.STRING.build(queryInOneRoundTrip(node, List.of(List.of("INFO"))).get(0)));
  }

  /** Like {@link #queryInfo}, and lets other runs see the poll of an attached node. */
  ServerInfo pollInfo(String node) throws IOException {
    if (context.plan().settings().database().cluster() == null) {
      return queryInfo(node);
    }
    List<List<String>> commands =
        List.of(
            List.of("AUTH", login.user(), login.password()),
            List.of("INFO"),
            NodeUsage.POLL_COMMAND);
    return ServerInfo.parseReply(
        runWithoutLogin(
            node,
            STATUS_TIMEOUT,
            (jedis, socket) -> {
              // The last command may be denied, which the server counts too.
              List<Response<Object>> responses = sendPipeline(jedis, commands);
              responses.get(0).get();
              return BuilderFactory.STRING.build(responses.get(1).get());
            }));
  }

  /** {@code timeout} limits the connect and each reply. */
  <T> T runQuery(String process, Duration timeout, Query<T> query) throws IOException {
    return runWithoutLogin(
        process,
        timeout,
        (jedis, socket) -> {
          jedis.auth(login.user(), login.password());
          return query.runQuery(jedis);
        });
  }

  /** Like {@link #runQuery}, for a task that uses the socket itself after the login. */
  void runOnSocket(String process, Duration timeout, SocketTask task) throws IOException {
    runWithoutLogin(
        process,
        timeout,
        (jedis, socket) -> {
          jedis.auth(login.user(), login.password());
          task.runTask(socket);
          return socket;
        });
  }

  /**
   * Logs in and runs {@code commands} in one round trip, so that a status is quick on a slow link.
   */
  List<Object> queryInOneRoundTrip(String process, List<List<String>> commands) throws IOException {
    List<List<String>> pipeline = new ArrayList<>(commands);
    pipeline.add(0, List.of("AUTH", login.user(), login.password()));
    return runWithoutLogin(process, STATUS_TIMEOUT, (jedis, socket) -> runPipeline(jedis, pipeline))
        .subList(1, pipeline.size());
  }

  private <T> T runWithoutLogin(String process, Duration timeout, ConnectionQuery<T> query)
      throws IOException {
    Endpoint endpoint = context.resolveEndpoint(process);
    int timeoutMillis = Math.toIntExact(timeout.toMillis());
    try (Socket plainSocket = new Socket()) {
      Socket socket = connectSocket(plainSocket, process, endpoint, timeoutMillis);
      try (Jedis jedis =
          new Jedis(
              () -> socket,
              DefaultJedisClientConfig.builder()
                  .serverDefaultProtocol()
                  .clientSetInfoConfig(ClientSetInfoConfig.DISABLED)
                  .timeoutMillis(timeoutMillis)
                  .build())) {
        return query.runQuery(jedis, socket);
      }
    } catch (JedisException e) {
      String message = process + ": " + RespErrors.removeArguments(String.valueOf(e.getMessage()));
      // The message of an error reply may quote the password.
      JedisException cause = e instanceof JedisDataException ? new JedisDataException(message) : e;
      throw isPermanent(e)
          ? new PermanentSetupException(message, cause)
          : new IOException(message, cause);
    }
  }

  private Socket connectSocket(
      Socket socket, String process, Endpoint endpoint, int timeoutMillis) {
    try {
      socket.setTcpNoDelay(true);
      // A reset leaves no socket in TIME_WAIT.
      socket.setSoLinger(true, 0);
      socket.setSoTimeout(timeoutMillis);
      socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()), timeoutMillis);
      return tls == null ? socket : tls.wrapSocket(process, socket);
    } catch (IOException e) {
      throw new JedisConnectionException(
          "cannot connect to " + endpoint + ": " + e.getMessage(), e);
    }
  }

  /** Returns whether the server refused the login or a command, or is part of a Redis Cluster. */
  static boolean isPermanent(JedisException error) {
    return ClientTls.isUntrusted(error)
        || PERMANENT_ERROR.matcher(String.valueOf(error.getMessage())).lookingAt();
  }

  /** Sends {@code commands} in one write, returns their replies and throws at the first error. */
  static List<Object> runPipeline(Jedis jedis, List<List<String>> commands) {
    return sendPipeline(jedis, commands).stream().map(Response::get).toList();
  }

  private static List<Response<Object>> sendPipeline(Jedis jedis, List<List<String>> commands) {
    List<Response<Object>> responses = new ArrayList<>();
    try (Pipeline pipeline = jedis.pipelined()) {
      for (List<String> command : commands) {
        responses.add(
            pipeline.sendCommand(
                () -> command.get(0).getBytes(UTF_8),
                command.stream().skip(1).toArray(String[]::new)));
      }
    }
    return responses;
  }
}
