package org.lossmeter.adapters.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mariadb.jdbc.Configuration;
import org.mariadb.jdbc.HostAddress;
import org.mariadb.jdbc.client.Context;
import org.mariadb.jdbc.client.ReadableByteBuf;
import org.mariadb.jdbc.client.socket.Reader;
import org.mariadb.jdbc.client.socket.Writer;
import org.mariadb.jdbc.plugin.AuthenticationPlugin;
import org.mariadb.jdbc.plugin.AuthenticationPluginFactory;
import org.mariadb.jdbc.plugin.authentication.standard.CachingSha2PasswordPlugin;
import org.mariadb.jdbc.util.constants.Capabilities;

/**
 * Adds MySQL's {@code sha256_password} method to the driver. Found by {@link
 * java.util.ServiceLoader}.
 */
public final class Sha256PasswordPlugin implements AuthenticationPluginFactory {
  /** The whole request for the server's public key, and the header of its reply. */
  private static final byte PUBLIC_KEY_PACKET = 1;

  @Override
  public String type() {
    return "sha256_password";
  }

  @Override
  public AuthenticationPlugin initialize(
      @Nullable String password, byte[] seed, Configuration configuration, HostAddress address) {
    return (writer, reader, context, unverifiedCertificate) ->
        sendPassword(Objects.requireNonNullElse(password, ""), seed, writer, reader, context);
  }

  /** Without TLS, the password is encrypted with the server's RSA key. */
  private static ReadableByteBuf sendPassword(
      String password, byte[] seed, Writer writer, Reader reader, Context context)
      throws IOException, SQLException {
    if (password.isEmpty() || context.hasClientCapability(Capabilities.SSL)) {
      return exchangePacket((password + "\0").getBytes(UTF_8), writer, reader);
    }
    ReadableByteBuf reply = exchangePacket(new byte[] {PUBLIC_KEY_PACKET}, writer, reader);
    if (reply.getByte() != PUBLIC_KEY_PACKET) {
      // The driver reports this error packet.
      return reply;
    }
    reply.skip();
    byte[] publicKey = new byte[reply.readableBytes()];
    reply.readBytes(publicKey);
    return exchangePacket(
        CachingSha2PasswordPlugin.encrypt(
            CachingSha2PasswordPlugin.generatePublicKey(publicKey), password, seed),
        writer,
        reader);
  }

  private static ReadableByteBuf exchangePacket(byte[] payload, Writer writer, Reader reader)
      throws IOException {
    writer.writeBytes(payload);
    writer.flush();
    return reader.readReusablePacket();
  }
}
