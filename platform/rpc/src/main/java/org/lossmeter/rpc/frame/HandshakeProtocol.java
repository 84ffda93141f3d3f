package org.lossmeter.rpc.frame;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import org.lossmeter.rpc.Handshake;

/**
 * The text of the first frame in each direction. A request is four lines: the protocol name, scope,
 * token and version. The reply is empty, or the reason for a refusal.
 */
final class HandshakeProtocol {
  private static final String PROTOCOL_NAME = "lossmeter";

  private HandshakeProtocol() {}

  static String formatRequest(Handshake handshake) {
    return String.join(
        "\n", PROTOCOL_NAME, handshake.scope(), handshake.token(), handshake.version());
  }

  /** Returns the reply to {@code request}. Only a client with the token learns the version. */
  static String computeReply(String request, Handshake expected) {
    String[] fields = request.split("\n", -1);
    if (fields.length != 4 || !fields[0].equals(PROTOCOL_NAME)) {
      return "malformed handshake";
    }
    if (!fields[1].equals(expected.scope())) {
      return "scope mismatch: the port belongs to another attempt or service";
    }
    if (!MessageDigest.isEqual(fields[2].getBytes(UTF_8), expected.token().getBytes(UTF_8))) {
      return "token mismatch";
    }
    if (!fields[3].equals(expected.version())) {
      return "version mismatch: the server runs "
          + expected.version()
          + " and the client runs "
          + fields[3];
    }
    return "";
  }
}
