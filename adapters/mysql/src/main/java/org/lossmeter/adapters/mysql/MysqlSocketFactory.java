package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapters.sql.ProvidedSocketFactory;

/** Lets the driver read each provided socket through a {@link GreetingInputStream}. */
public final class MysqlSocketFactory extends ProvidedSocketFactory {
  @Override
  public Socket createSocket() throws IOException {
    return new GreetingSocket(super.createSocket());
  }

  /** Forwards the methods that the driver and a layered TLS socket call. */
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The delegate synchronizes them.
  private static final class GreetingSocket extends Socket {
    private final Socket delegate;
    private @Nullable InputStream input;

    GreetingSocket(Socket delegate) {
      this.delegate = delegate;
    }

    @Override
    public synchronized InputStream getInputStream() throws IOException {
      if (input == null) {
        input = new GreetingInputStream(delegate.getInputStream());
      }
      return input;
    }

    @Override
    public void connect(SocketAddress address, int timeoutMillis) throws IOException {
      delegate.connect(address, timeoutMillis);
    }

    @Override
    public void bind(SocketAddress address) throws IOException {
      delegate.bind(address);
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      return delegate.getOutputStream();
    }

    @Override
    public void close() throws IOException {
      delegate.close();
    }

    @Override
    public void shutdownInput() throws IOException {
      delegate.shutdownInput();
    }

    @Override
    public void shutdownOutput() throws IOException {
      delegate.shutdownOutput();
    }

    @Override
    public void setSoTimeout(int timeoutMillis) throws SocketException {
      delegate.setSoTimeout(timeoutMillis);
    }

    @Override
    public int getSoTimeout() throws SocketException {
      return delegate.getSoTimeout();
    }

    @Override
    public void setTcpNoDelay(boolean enabled) throws SocketException {
      delegate.setTcpNoDelay(enabled);
    }

    @Override
    public void setKeepAlive(boolean enabled) throws SocketException {
      delegate.setKeepAlive(enabled);
    }

    @Override
    public void setSoLinger(boolean enabled, int seconds) throws SocketException {
      delegate.setSoLinger(enabled, seconds);
    }

    @Override
    public int getSoLinger() throws SocketException {
      return delegate.getSoLinger();
    }

    @Override
    public InetAddress getInetAddress() {
      return delegate.getInetAddress();
    }

    @Override
    public int getPort() {
      return delegate.getPort();
    }

    @Override
    public boolean isConnected() {
      return delegate.isConnected();
    }

    @Override
    public boolean isClosed() {
      return delegate.isClosed();
    }

    @Override
    public boolean isInputShutdown() {
      return delegate.isInputShutdown();
    }

    @Override
    public boolean isOutputShutdown() {
      return delegate.isOutputShutdown();
    }
  }
}
