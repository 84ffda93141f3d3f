package org.lossmeter.adapters.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.lossmeter.common.Polling;
import org.lossmeter.common.UsageException;
import redis.clients.jedis.BuilderFactory;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.util.RedisInputStream;

/** Lets a short-lived server without a TCP port resolve configuration lines. */
final class ParameterProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Pattern ERROR_LINE_NUMBER = Pattern.compile("at line (\\d+)");

  private ParameterProbe() {}

  /** Returns every parameter, or throws a {@link UsageException} if the server refuses a line. */
  static Map<String, String> resolveParameters(Path server, List<RedisLine> lines)
      throws IOException {
    return BuilderFactory.STRING_MAP.build(
        runCommands(server, false, lines, List.of("CONFIG GET *")).get(0));
  }

  /** Returns the reply to each inline command; an error is a {@link JedisDataException}. */
  static List<Object> runCommands(
      Path server, boolean sentinel, List<RedisLine> lines, List<String> commands)
      throws IOException {
    Path directory = Files.createTempDirectory("lossmeter-redis");
    try {
      Files.write(directory.resolve("probe.conf"), lines.stream().map(RedisLine::text).toList());
      Path log = directory.resolve("log");
      Path socket = directory.resolve("socket");
      List<String> command =
          new ArrayList<>(
              List.of(
                  "setpriv",
                  "--pdeathsig",
                  "KILL",
                  server.toString(),
                  "probe.conf",
                  "--port",
                  "0",
                  "--unixsocket",
                  "socket"));
      command.addAll(sentinel ? List.of("--sentinel") : List.of());
      Process process =
          new ProcessBuilder(command)
              .directory(directory.toFile())
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        List<Object> replies = new ArrayList<>();
        Polling.awaitCondition(
            "a server to load the configuration",
            TIMEOUT,
            IOException::new,
            () -> !process.isAlive() || sendCommands(socket, commands, replies));
        if (replies.size() < commands.size()) {
          throw describeRefusal(new String(Files.readAllBytes(log), UTF_8).strip(), lines);
        }
        return replies;
      } finally {
        process.destroyForcibly().onExit().join();
      }
    } finally {
      IoUtil.delete(directory.toFile(), true);
    }
  }

  /** Returns false if the server does not answer yet. */
  private static boolean sendCommands(Path socket, List<String> commands, List<Object> replies) {
    replies.clear();
    try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
      RedisInputStream input = new RedisInputStream(Channels.newInputStream(channel));
      for (String command : commands) {
        channel.write(UTF_8.encode(command + "\r\n"));
        try {
          replies.add(Protocol.read(input));
        } catch (JedisDataException e) {
          replies.add(e);
        }
      }
      return true;
    } catch (IOException | JedisException e) {
      return false;
    }
  }

  /** The server's last line is its reason. The lines before it may quote a secret. */
  private static UsageException describeRefusal(String output, List<RedisLine> lines) {
    String reason =
        "is refused by the server: "
            + output.substring(output.lastIndexOf('\n') + 1).replaceFirst(".* # ", "");
    Matcher number = ERROR_LINE_NUMBER.matcher(output);
    Stream<RedisLine> candidates =
        number.find()
            ? lines.stream().skip(Long.parseLong(number.group(1)) - 1)
            : lines.stream()
                .filter(
                    line ->
                        RedisFormat.INSTANCE
                            .normalizeName(output)
                            .contains(">>> '" + line.getName() + " "));
    return new UsageException(
        candidates.findFirst().map(RedisLine::location).orElse("the configuration") + " " + reason);
  }
}
