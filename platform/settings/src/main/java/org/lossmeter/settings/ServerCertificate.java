package org.lossmeter.settings;

/** The self-signed certificate that all servers of one attempt present, and its key, in PEM. */
public record ServerCertificate(String certificate, String privateKey) {
  /** Omits {@code privateKey}, which must not reach a log. */
  @Override
  public String toString() {
    return certificate;
  }
}
