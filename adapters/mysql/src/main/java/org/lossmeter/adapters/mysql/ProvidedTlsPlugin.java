package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.net.Socket;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.lossmeter.adapters.sql.ProvidedTlsFactory;
import org.mariadb.jdbc.plugin.tls.main.DefaultTlsSocketPlugin;

/** Makes the driver use {@link ProvidedTlsFactory}. Found by {@link java.util.ServiceLoader}. */
public final class ProvidedTlsPlugin extends DefaultTlsSocketPlugin {
  static final String TYPE = "LOSSMETER";

  @Override
  public String type() {
    return TYPE;
  }

  @Override
  public SSLSocket createSocket(Socket socket, SSLSocketFactory driverFactory) throws IOException {
    return ProvidedTlsFactory.wrapSocket(socket);
  }
}
