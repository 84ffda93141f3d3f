package org.lossmeter.database.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.protocol.Command;
import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.database.replication.PrimaryRole;
import org.lossmeter.database.runtime.RefusedCommandException;
import org.lossmeter.network.Resp;
import org.lossmeter.network.SendBuffer;
import org.lossmeter.settings.AttemptPlan;

/** Authenticates connections and routes their requests. Confined to the event loop. */
public final class CommandDispatcher {
  private static final Set<Command> LARGE_REPLY_COMMANDS =
      EnumSet.of(Command.LRANGE, Command.SCAN, Command.SNAPSHOT);

  private final DatabaseNode node;
  private final ServerLoop loop;
  private final byte[] token;
  private final ListCommands listCommands;
  private final RoleCommands roleCommands;
  private final ExportCommands exportCommands;
  private final ReplyMemory replyMemory;
  private final Set<ClientConnection> connections = new HashSet<>();

  public CommandDispatcher(
      DatabaseNode node, ServerLoop loop, AttemptPlan plan, Calibration calibration) {
    this.node = node;
    this.loop = loop;
    this.token = plan.token().getBytes(UTF_8);
    this.listCommands = new ListCommands(node.getState(), calibration);
    this.roleCommands = new RoleCommands(node, plan);
    this.exportCommands = new ExportCommands(node, loop);
    this.replyMemory = new ReplyMemory(loop);
  }

  void addConnection(ClientConnection connection) {
    connections.add(connection);
  }

  void removeConnection(ClientConnection connection) {
    connections.remove(connection);
    replyMemory.removeConnection(connection);
  }

  /**
   * Returns false, having done nothing, if the reply would overtake the ack of an earlier write, or
   * must wait for {@link ReplyMemory}.
   */
  boolean tryExecute(ClientConnection connection, ByteSlices request) throws IOException {
    try {
      Command command = Command.resolve(request);
      if (command != Command.RPUSH && connection.hasPendingWrites()) {
        return false;
      }
      if (!connection.isAuthenticated()
          && command != Command.AUTH
          && command != Command.HELLO
          && command != Command.REPLICATE) {
        throw new RefusedCommandException("NOAUTH Authentication required.");
      }
      if (LARGE_REPLY_COMMANDS.contains(command) && !replyMemory.checkCapacity(connection)) {
        connection.scheduleRetry();
        return false;
      }
      executeCommand(command, connection, request);
    } catch (RefusedCommandException refusal) {
      if (connection.hasPendingWrites()) {
        return false;
      }
      Resp.writeError(connection.getOutput(), String.valueOf(refusal.getMessage()));
    }
    return true;
  }

  private void executeCommand(Command command, ClientConnection connection, ByteSlices request)
      throws IOException {
    switch (command) {
      case RPUSH -> listCommands.appendValues(requirePinnedTerm(connection), connection, request);
      case LPUSHX ->
          listCommands.admitEmptyWrite(requirePrimary(), request, connection.getOutput());
      case LRANGE -> connection.sendRange(listCommands.readRange(request));
      case LLEN ->
          Resp.writeInteger(
              connection.getOutput(), node.getState().getListLength(request.copyBytes(1)));
      case SCAN -> listCommands.scanKeys(request, connection.getOutput());
      case DBSIZE -> Resp.writeInteger(connection.getOutput(), node.getState().getKeyCount());
      case PING -> answerPing(request, connection.getOutput());
      case AUTH -> {
        checkToken(request);
        connection.markAuthenticated();
        Resp.writeStatus(connection.getOutput(), "OK");
      }
      // Clients take this exact reply as the sign of a RESP2 server and fall back to AUTH.
      case HELLO -> throw new RefusedCommandException("ERR unknown command 'HELLO'");
      case CLIENT -> configureClient(connection, request);
      case QUIT -> {
        Resp.writeStatus(connection.getOutput(), "OK");
        connection.close();
      }
      case PINTERM -> {
        connection.pinPrimaryRole(node.getPrimaryRole());
        Resp.writeStatus(connection.getOutput(), "OK");
      }
      case ROLE -> roleCommands.writeRole(connection.getOutput());
      case INFO -> roleCommands.writeInfo(connection.getOutput());
      case STATUS -> {
        loop.addProbeConnection(connection);
        roleCommands.executeAdminCommand(command, request, connection.getOutput());
      }
      case FENCE, PROMOTE, REPOINT, ADDREPLICA, STALLAPPLY ->
          roleCommands.executeAdminCommand(command, request, connection.getOutput());
      case DISCONNECT -> disconnectClients(connection, request.getText(1));
      case REPLICATE -> {
        checkToken(request);
        connection.replaceHandler(ChannelLink.accept(loop, requirePrimary()));
      }
      case SNAPSHOT -> exportCommands.sendSnapshot(request, connection);
      case COUNTROWS -> exportCommands.sendRowCounts(request, connection);
      case SEGMENTS -> exportCommands.sendSegmentVersions(connection);
      case CHECKSUM -> exportCommands.sendChecksum(request, connection);
      case EXPORT -> exportCommands.startExport(request, connection);
    }
  }

  private PrimaryRole requirePrimary() {
    PrimaryRole primary = node.getPrimaryRole();
    if (primary == null) {
      throw new RefusedCommandException("READONLY this node is not the primary");
    }
    return primary;
  }

  private PrimaryRole requirePinnedTerm(ClientConnection connection) {
    PrimaryRole primary = requirePrimary();
    if (!connection.mayWriteTo(primary)) {
      throw new RefusedCommandException("READONLY the term has changed since PINTERM");
    }
    return primary;
  }

  private void checkToken(ByteSlices request) {
    if (!MessageDigest.isEqual(token, request.copyBytes(request.getCount() - 1))) {
      throw new RefusedCommandException("WRONGPASS invalid token");
    }
  }

  private void disconnectClients(ClientConnection requester, String name) {
    List<ClientConnection> selected =
        connections.stream()
            .filter(other -> other != requester && other.getName().equals(name))
            .toList();
    selected.forEach(ClientConnection::close);
    Resp.writeInteger(requester.getOutput(), selected.size());
  }

  private static void answerPing(ByteSlices request, SendBuffer output) {
    if (request.getCount() == 1) {
      Resp.writeStatus(output, "PONG");
    } else {
      Resp.writeBulk(output, request.copyBytes(1));
    }
  }

  private static void configureClient(ClientConnection connection, ByteSlices request) {
    if (Arguments.parseChoice(request, 1, List.of("SETNAME", "SETINFO")).equals("SETNAME")) {
      if (request.getCount() != 3) {
        throw new RefusedCommandException("ERR CLIENT SETNAME takes 1 argument");
      }
      connection.setName(request.getText(2));
    }
    Resp.writeStatus(connection.getOutput(), "OK");
  }
}
