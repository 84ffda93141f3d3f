package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.Objects;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.lossmeter.adapters.ClientTls;

/** Gives a JDBC driver the TLS of the connection that the calling thread is opening. */
public final class ProvidedTlsFactory extends SSLSocketFactory {
  private static final ThreadLocal<Target> TARGET = new ThreadLocal<>();

  private record Target(ClientTls tls, String peer) {}

  /** Applies to the calling thread's next connection. */
  public static void setThreadTarget(ClientTls tls, String peer) {
    TARGET.set(new Target(tls, peer));
  }

  public static SSLSocket wrapSocket(Socket socket) throws IOException {
    Target target = Objects.requireNonNull(TARGET.get(), "setThreadTarget was not called");
    TARGET.remove();
    return target.tls().wrapSocket(target.peer(), socket);
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    return wrapSocket(socket);
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    throw new SocketException("TLS needs a connected socket");
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    throw new SocketException("TLS needs a connected socket");
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    throw new SocketException("TLS needs a connected socket");
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    throw new SocketException("TLS needs a connected socket");
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return ((SSLSocketFactory) getDefault()).getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return ((SSLSocketFactory) getDefault()).getSupportedCipherSuites();
  }
}
