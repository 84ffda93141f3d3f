package org.lossmeter.adapters;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.AttachedCluster;
import org.lossmeter.settings.AttemptPlan;

/**
 * Starts TLS on connections to database servers. A certificate must be trusted and name the host
 * that {@code plan} has for the peer, whichever relay carries the connection. Thread-safe.
 */
public record ClientTls(SSLContext sslContext, AttemptPlan plan) {
  /** Returns null unless {@code database.tls} is set. */
  public static @Nullable ClientTls of(AdapterContext context) {
    AttemptPlan plan = context.plan();
    if (!plan.settings().database().tls()) {
      return null;
    }
    Optional<AttachedCluster> cluster = context.localConfiguration().findCluster(plan.settings());
    try {
      SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
      if (cluster.isEmpty()) {
        builder.trustManager(
            new ByteArrayInputStream(
                Objects.requireNonNull(plan.certificate()).certificate().getBytes(UTF_8)));
      }
      cluster.map(AttachedCluster::caFile).map(File::new).ifPresent(builder::trustManager);
      cluster
          .map(AttachedCluster::clientCertificateFile)
          .map(File::new)
          .ifPresent(file -> builder.keyManager(file, file));
      return new ClientTls(((JdkSslContext) builder.build()).context(), plan);
    } catch (IOException | IllegalArgumentException e) {
      throw new UsageException(
          "cannot load the certificates for database.tls: " + e.getMessage(), e);
    }
  }

  /** Returns whether {@code failure} was caused by a certificate that did not verify. */
  public static boolean isUntrusted(Throwable failure) {
    return ExceptionUtils.indexOfType(failure, CertificateException.class) >= 0;
  }

  /** Returns a socket on top of the connected {@code socket}. Its first use runs the handshake. */
  public SSLSocket wrapSocket(String peer, Socket socket) throws IOException {
    Endpoint address = plan.getProcess(peer).address();
    SSLSocket secured =
        (SSLSocket)
            sslContext
                .getSocketFactory()
                .createSocket(socket, address.host(), address.port(), true);
    secured.setSSLParameters(requireHostName(secured.getSSLParameters()));
    return secured;
  }

  /** Returns a handler that puts TLS in front of {@code handler}. */
  public ChannelHandler wrapHandler(String peer, ChannelHandler handler) {
    Endpoint address = plan.getProcess(peer).address();
    SSLEngine engine = sslContext.createSSLEngine(address.host(), address.port());
    engine.setUseClientMode(true);
    engine.setSSLParameters(requireHostName(engine.getSSLParameters()));
    return new ChannelInitializer<Channel>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.pipeline().addLast(new DrainingSslHandler(engine), handler);
      }
    };
  }

  private static SSLParameters requireHostName(SSLParameters parameters) {
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    return parameters;
  }

  /**
   * Closes the socket at once and without {@code close_notify}, so that the engine is still open
   * for the replies that the close reads from the socket.
   */
  private static final class DrainingSslHandler extends SslHandler {
    DrainingSslHandler(SSLEngine engine) {
      // The handshakes of a reconnect would make the worker's event loop late.
      super(engine, ForkJoinPool.commonPool());
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      context.close(promise);
    }
  }
}
