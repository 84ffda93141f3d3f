package org.lossmeter.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.ServerCertificate;

/** Creates self-signed certificates with the keytool of the Java runtime. */
public final class Certificates {
  /** The format requires a password. The directory's mode protects the key. */
  public static final String KEY_STORE_PASSWORD = "lossmeter";

  private static final int PEM_LINE_LENGTH = 64;

  private Certificates() {}

  /** Writes a new key pair, valid for ten years, to the PKCS #12 store {@code file}. */
  public static void generateKeyStore(Path file, String... extraArguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1"));
    command.addAll(List.of("-dname", "CN=lossmeter", "-startdate", "-8d", "-validity", "3658"));
    command.addAll(List.of("-storepass", KEY_STORE_PASSWORD, "-keystore", file.toString()));
    command.addAll(List.of(extraArguments));
    Commands.runCommand(command, Map.of());
  }

  /**
   * Returns {@code plan} with a certificate for all of its hosts, if it starts servers with TLS.
   */
  public static AttemptPlan addCertificate(AttemptPlan plan) throws IOException {
    DatabaseSettings database = plan.settings().database();
    if (!database.tls() || database.cluster() != null) {
      return plan;
    }
    String names =
        plan.processes().stream()
            .map(process -> process.address().host().replaceAll("[\\[\\]]", ""))
            .distinct()
            .map(host -> (host.matches("[0-9.]+|.*:.*") ? "ip:" : "dns:") + host)
            .collect(Collectors.joining(",", "san=", ""));
    Path directory = Files.createTempDirectory("lossmeter-certificate");
    Path file = directory.resolve("server.p12");
    try {
      generateKeyStore(file, "-alias", "server", "-ext", names);
      KeyStore store = KeyStore.getInstance(file.toFile(), KEY_STORE_PASSWORD.toCharArray());
      return plan.withCertificate(
          new ServerCertificate(
              formatPem("CERTIFICATE", store.getCertificate("server").getEncoded()),
              formatPem(
                  "PRIVATE KEY",
                  store.getKey("server", KEY_STORE_PASSWORD.toCharArray()).getEncoded())));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read the key store that keytool created", e);
    } finally {
      Files.deleteIfExists(file);
      Files.delete(directory);
    }
  }

  private static String formatPem(String label, byte[] content) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
        .formatted(
            label,
            Base64.getMimeEncoder(PEM_LINE_LENGTH, new byte[] {'\n'}).encodeToString(content));
  }
}
