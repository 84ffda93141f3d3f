package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.net.Socket;
import java.util.function.Consumer;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.lossmeter.adapters.sql.ProvidedTlsFactory;
import org.mariadb.jdbc.plugin.tls.main.DefaultTlsSocketPlugin;

/** Makes the driver use {@link ProvidedTlsFactory}. Found by {@link java.util.ServiceLoader}. */
public final class ProvidedTlsPlugin extends DefaultTlsSocketPlugin {
  static final String TYPE = "LOSSMETER";

  /** Receives the TLS sockets that the calling thread creates. */
  static final ThreadLocal<Consumer<Socket>> SOCKET_LISTENER =
      ThreadLocal.withInitial(() -> socket -> {});

  @Override
  public String type() {
    return TYPE;
  }

  @Override
  public SSLSocket createSocket(Socket socket, SSLSocketFactory driverFactory) throws IOException {
    SSLSocket tlsSocket = ProvidedTlsFactory.wrapSocket(socket);
    SOCKET_LISTENER.get().accept(tlsSocket);
    return tlsSocket;
  }
}
