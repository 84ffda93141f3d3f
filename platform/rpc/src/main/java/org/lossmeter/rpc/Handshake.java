package org.lossmeter.rpc;

import org.lossmeter.common.BuildInfo;
import org.lossmeter.settings.AttemptPlan;

/**
 * What a client must present in the first frame of a connection.
 *
 * @param scope the attempt ID, or "agent"; it keeps a reused port from mixing two attempts
 * @param token the secret that client and server share
 * @param version the build version, which must be the same on both sides
 */
public record Handshake(String scope, String token, String version) {
  /** Creates a handshake with the version of the running build. */
  public Handshake(String scope, String token) {
    this(scope, token, BuildInfo.getVersion());
  }

  /** Returns the handshake between the processes of {@code plan}. */
  public static Handshake of(AttemptPlan plan) {
    return new Handshake(plan.attemptId(), plan.token());
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "Handshake[scope=" + scope + ", version=" + version + "]";
  }
}
