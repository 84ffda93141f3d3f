package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.time.Duration;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.lossmeter.common.Endpoint;

/** Recognizes a server's TLS port, which closes a plain connection without a message. */
final class TlsDetection {
  private TlsDetection() {}

  /**
   * Returns whether {@code endpoint} presents a certificate, trusted or not. Sends no credentials.
   */
  static boolean isTlsPort(Endpoint endpoint, Duration timeout) {
    int timeoutMillis = Math.toIntExact(timeout.toMillis());
    try (SSLSocket socket = (SSLSocket) SSLSocketFactory.getDefault().createSocket()) {
      socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()), timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      socket.startHandshake();
      return true;
    } catch (IOException e) {
      return e.getCause() instanceof CertificateException;
    }
  }
}
