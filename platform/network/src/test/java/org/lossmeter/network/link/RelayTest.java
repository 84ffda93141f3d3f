package org.lossmeter.network.link;

import static org.lossmeter.network.TestSockets.HOST;
import static org.lossmeter.network.TestSockets.acceptConnection;
import static org.lossmeter.network.TestSockets.assertReceives;
import static org.lossmeter.network.TestSockets.connectTo;
import static org.lossmeter.network.TestSockets.openListener;
import static org.lossmeter.network.TestSockets.sendText;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.channel.Acceptor;
import org.lossmeter.network.channel.Channels;

@Timeout(60)
class RelayTest {
  private final EventLoopGroup group = EventLoops.createGroup(1, "test");
  private final List<Channel> acceptedChannels = new CopyOnWriteArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    EventLoops.shutDownGroup(group);
  }

  @Test
  void newConnectionGetsNoEventOfTheClosedOneWhoseDescriptorItReuses() throws Exception {
    try (ServerSocket target = openListener();
        Acceptor relay = startRelay(new Endpoint(HOST, target.getLocalPort()))) {
      Socket first = connectTo(relay.getPort());
      assertRelayed(first, target);
      Socket second = connectTo(relay.getPort());
      assertRelayed(second, target);
      closeOnRead(acceptedChannels.get(0), acceptedChannels.get(1));

      // The loop is busy with this task, so it gets the three events in one batch.
      Socket third =
          group
              .submit(
                  () -> {
                    sendText(first, "close");
                    Socket socket = connectTo(relay.getPort());
                    second.shutdownOutput();
                    return socket;
                  })
              .get();

      Socket server = acceptConnection(target);
      sockets.addAll(List.of(third, server));
      sendText(server, "greeting");
      assertReceives(third, "greeting");
    }
  }

  private Acceptor startRelay(Endpoint target) throws IOException {
    return new Acceptor(
        group,
        HOST,
        0,
        accepted -> {
          acceptedChannels.add(accepted);
          Relay.joinChannels(
              accepted, Channels.connect(target, accepted.eventLoop(), dialed -> {}));
        });
  }

  private void assertRelayed(Socket client, ServerSocket target) throws IOException {
    Socket server = acceptConnection(target);
    sockets.addAll(List.of(client, server));
    sendText(client, "request");
    assertReceives(server, "request");
    sendText(server, "reply");
    assertReceives(client, "reply");
  }

  private static void closeOnRead(Channel source, Channel closed) {
    source
        .pipeline()
        .addFirst(
            new SimpleChannelInboundHandler<Object>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, Object message) {
                closed.close();
              }
            });
  }
}
