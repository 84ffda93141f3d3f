package org.lossmeter.adapters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapters.resp.RespDialect;
import org.lossmeter.adapters.resp.RespWriteConnection;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkTable;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.process.Certificates;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ServerCertificate;
import org.lossmeter.settings.SettingsLoader;

@Timeout(60)
class ClientTlsTest {
  private static final String NODE = "database-1";
  private static final String INFO_REPLY = "$13\r\nrole:master\r\n\r\n";

  private static AttemptPlan plan;

  private final EventLoopGroup group = EventLoops.createGroup(1, "test");
  private final RecordingListener listener = new RecordingListener();
  private ServerSocket serverSocket;

  @BeforeAll
  static void createPlan() throws IOException {
    plan =
        Certificates.addCertificate(
            LoopbackPlans.createPlan(SettingsLoader.load(null, List.of("database.tls=true"), 2)));
  }

  @BeforeEach
  void bindServer() throws IOException {
    ServerCertificate certificate = Objects.requireNonNull(plan.certificate());
    JdkSslContext context =
        (JdkSslContext)
            SslContextBuilder.forServer(
                    new ByteArrayInputStream(certificate.certificate().getBytes(UTF_8)),
                    new ByteArrayInputStream(certificate.privateKey().getBytes(UTF_8)))
                .build();
    serverSocket =
        context
            .context()
            .getServerSocketFactory()
            .createServerSocket(0, 1, InetAddress.getLoopbackAddress());
  }

  @AfterEach
  void closeResources() throws IOException {
    serverSocket.close();
    EventLoops.shutDownGroup(group);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void decryptsAReplyThatWasUnreadWhenTheCloseBegan(String protocol) throws Exception {
    CompletableFuture<WriteConnection> connected = connectClient(plan, "127.0.0.1");
    try (SSLSocket server = (SSLSocket) serverSocket.accept()) {
      server.setTcpNoDelay(true);
      server.setEnabledProtocols(new String[] {protocol});
      server.getOutputStream().write(INFO_REPLY.getBytes(UTF_8));
      WriteConnection connection = connected.get();
      group
          .submit(
              () -> {
                connection.send(new byte[1], 1, new byte[1], 1);
                connection.send(new byte[1], 1, new byte[1], 1);
                connection.flush();
                server.getOutputStream().write(":1\r\n".getBytes(UTF_8));
                Thread.sleep(100);
                connection.close();
                return null;
              })
          .sync();
      await().until(() -> listener.getCalls().contains("closed"));
    }
    assertThat(listener.getCalls()).containsExactly("ACKNOWLEDGED", "closed");
  }

  @Test
  void refusesACertificateForAnotherHost() throws Exception {
    assertRefused(connectClient(plan, "localhost"));
  }

  @Test
  void refusesAnUntrustedCertificate() throws Exception {
    assertRefused(connectClient(Certificates.addCertificate(plan), "127.0.0.1"));
  }

  private void assertRefused(CompletableFuture<WriteConnection> connected) throws IOException {
    try (SSLSocket server = (SSLSocket) serverSocket.accept()) {
      assertThatThrownBy(server::startHandshake).isInstanceOf(IOException.class);
    }
    assertThatThrownBy(connected::get).hasCauseInstanceOf(PermanentSetupException.class);
  }

  private CompletableFuture<WriteConnection> connectClient(AttemptPlan trusted, String host) {
    AttemptPlan routed =
        trusted.attachNodes(
            Collections.nCopies(3, new Endpoint(host, serverSocket.getLocalPort())));
    Dialer dialer = new Dialer(routed, "client", new LinkTable());
    ClientTls tls =
        Objects.requireNonNull(
            ClientTls.of(new AdapterContext(routed, dialer, LocalConfiguration.load(null))));
    return RespWriteConnection.connect(
        (handler, delivery) ->
            dialer.connectClient(NODE, group.next(), tls.wrapHandler(NODE, handler), delivery),
        RespDialect.withoutConfirmation(List.of()),
        null,
        listener);
  }
}
