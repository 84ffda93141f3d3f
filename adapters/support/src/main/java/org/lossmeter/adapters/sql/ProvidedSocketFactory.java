package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** Gives a JDBC driver the sockets of the calling thread's provider, or else plain sockets. */
public class ProvidedSocketFactory extends SocketFactory {
  private static final ThreadLocal<Provider> PROVIDER = ThreadLocal.withInitial(() -> Socket::new);

  /** Creates unconnected sockets. */
  public interface Provider {
    Socket createSocket() throws IOException;
  }

  /** Applies for the rest of the calling thread's life. */
  public static void setThreadProvider(Provider provider) {
    PROVIDER.set(provider);
  }

  @Override
  public Socket createSocket() throws IOException {
    return PROVIDER.get().createSocket();
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return new Socket(host, port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return new Socket(host, port);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return new Socket(host, port, localHost, localPort);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return new Socket(host, port, localHost, localPort);
  }
}
