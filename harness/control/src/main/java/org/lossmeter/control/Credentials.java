package org.lossmeter.control;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.UUID;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.HomeDirectory;
import org.lossmeter.common.UsageException;
import org.lossmeter.process.Certificates;
import org.lossmeter.rpc.Handshake;

/**
 * What admits a client to an agent: mutual TLS with the installation's one key pair or, on loopback
 * only, a token that other users cannot read.
 */
public record Credentials(
    Handshake handshake, @Nullable SslContext serverContext, @Nullable SslContext clientContext) {
  private static final String SCOPE = "agent";
  private static final String TOKEN_FILE = "agent.token";
  private static final String KEY_STORE_FILE = "credentials.p12";

  /** Returns loopback credentials, whose token is created in {@code directory} on first use. */
  public static Credentials loadToken(Path directory) throws IOException {
    return new Credentials(new Handshake(SCOPE, readToken(directory)), null, null);
  }

  /**
   * Loads the credentials in {@code directory} or, if that is null, the current user's loopback
   * token.
   */
  public static Credentials load(@Nullable Path directory) throws IOException {
    if (directory == null) {
      return loadToken(HomeDirectory.findPath().resolve(".lossmeter"));
    }
    Path file = directory.resolve(KEY_STORE_FILE);
    if (Files.notExists(file, LinkOption.NOFOLLOW_LINKS)
        && Files.exists(directory.resolve(TOKEN_FILE))) {
      return loadToken(directory);
    }
    if (!Files.isReadable(file)) {
      throw new UsageException(
          file + " is missing or unreadable. `lossmeter credentials` creates it.");
    }
    try {
      KeyStore store =
          KeyStore.getInstance(file.toFile(), Certificates.KEY_STORE_PASSWORD.toCharArray());
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, Certificates.KEY_STORE_PASSWORD.toCharArray());
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      return new Credentials(
          new Handshake(SCOPE, ""),
          SslContextBuilder.forServer(keys)
              .trustManager(trust)
              .clientAuth(ClientAuth.REQUIRE)
              .protocols("TLSv1.3")
              .build(),
          // The one trusted certificate identifies the installation, not a host.
          SslContextBuilder.forClient()
              .keyManager(keys)
              .trustManager(trust)
              .endpointIdentificationAlgorithm("")
              .protocols("TLSv1.3")
              .build());
    } catch (GeneralSecurityException e) {
      throw new UsageException(file + " is not a lossmeter key store: " + e.getMessage(), e);
    }
  }

  /**
   * Creates {@code directory}, readable by its owner only, with a new key pair that is valid for
   * ten years.
   */
  public static void generate(Path directory) throws IOException {
    if (Files.exists(directory)) {
      throw new UsageException(directory + " already exists. Credentials are never overwritten.");
    }
    createPrivateDirectory(directory);
    Certificates.generateKeyStore(directory.resolve(KEY_STORE_FILE));
  }

  /** Creates {@code directory} if needed, and closes it to other users. */
  private static void createPrivateDirectory(Path directory) throws IOException {
    Files.setPosixFilePermissions(
        Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
  }

  private static String readToken(Path directory) throws IOException {
    createPrivateDirectory(directory);
    Path file = directory.resolve(TOKEN_FILE);
    if (!Files.exists(file)) {
      createToken(directory, file);
    }
    String token = Files.readString(file).strip();
    // A power cut can leave a file of null bytes.
    if (token.trim().isEmpty()) {
      throw new UsageException(file + " holds no token. Delete it, and a new one is generated.");
    }
    return token;
  }

  private static void createToken(Path directory, Path file) throws IOException {
    Path candidate =
        Files.writeString(
            Files.createTempFile(directory, "token", ""), UUID.randomUUID().toString());
    try {
      DurableFiles.sync(candidate);
      DurableFiles.syncParent(Files.createLink(file, candidate));
    } catch (FileAlreadyExistsException createdConcurrently) {
      // A hard link is atomic, so concurrent processes agree on one token.
    } finally {
      Files.delete(candidate);
    }
  }
}
