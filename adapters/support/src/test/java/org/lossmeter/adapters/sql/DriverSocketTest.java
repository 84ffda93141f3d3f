package org.lossmeter.adapters.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.network.EventLoops;
import org.lossmeter.process.Certificates;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DriverSocketTest {
  private static final String PASSWORD = Certificates.KEY_STORE_PASSWORD;

  private final EventLoopGroup group = EventLoops.createGroup(1, "test");

  @AfterEach
  void stopEventLoop() {
    EventLoops.shutDownGroup(group);
  }

  @Test
  void carriesTlsAsADriverLayersIt(@TempDir Path directory) throws Exception {
    SSLContext tls = createTlsContext(directory.resolve("keys.p12"));
    try (ServerSocket listener =
            tls.getServerSocketFactory()
                .createServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client =
            tls.getSocketFactory()
                .createSocket(
                    connectSocket(listener), "localhost", listener.getLocalPort(), true)) {
      FutureTask<Void> echo =
          new FutureTask<>(
              () -> {
                try (Socket server = listener.accept()) {
                  server.getOutputStream().write(server.getInputStream().read());
                }
                return null;
              });
      new Thread(echo).start();

      client.getOutputStream().write(42);

      assertThat(client.getInputStream().readAllBytes()).containsExactly(42);
      echo.get();
    }
  }

  @Test
  void readObeysTheSocketTimeout() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = connectSocket(listener)) {
      client.setSoTimeout(20);

      assertThatThrownBy(() -> client.getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);
    }
  }

  private Socket connectSocket(ServerSocket listener) throws Exception {
    Bootstrap bootstrap = new Bootstrap().group(group).channel(EventLoops.getSocketChannelClass());
    Socket socket =
        new DriverSocket(
                (handler, delivery) ->
                    bootstrap.handler(handler).connect(listener.getLocalSocketAddress()))
            .createSocket();
    socket.connect(listener.getLocalSocketAddress());
    return socket;
  }

  private static SSLContext createTlsContext(Path keyFile) throws Exception {
    Certificates.generateKeyStore(keyFile);
    KeyStore store = KeyStore.getInstance(keyFile.toFile(), PASSWORD.toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, PASSWORD.toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }
}
