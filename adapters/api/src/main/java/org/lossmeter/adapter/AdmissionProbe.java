package org.lossmeter.adapter;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.history.ProbeReply;

/**
 * One connection that sends writes of zero rows, over the load's own route and account. Their
 * replies distinguish commits that wait on the server from writes that never reach it. Confined to
 * its event loop.
 */
public interface AdmissionProbe {
  /**
   * The reply to one probe.
   *
   * @param node the node that answered; null if it is the dialed one, or unknown
   * @param replicaWait whether the node reported a commit that waits for a replica's confirmation
   */
  record Result(ProbeReply reply, @Nullable String node, boolean replicaWait) {
    public Result(ProbeReply reply, @Nullable String node) {
      this(reply, node, false);
    }

    public Result(ProbeReply reply) {
      this(reply, null);
    }
  }

  /**
   * Sends one probe, and connects first if necessary. It must pass the checks and locks that a real
   * write passes, change neither data nor the log, and wait for no fsync or replica. It needs no
   * timeout. The caller sends another one only after the reply {@link ProbeReply#ADMITTED}.
   *
   * @return completes on the event loop, with a {@link PermanentSetupException} that names the
   *     privilege if the account lacks one
   */
  CompletableFuture<Result> sendProbe();

  /** Closes the connection without blocking. A pending probe need not complete. */
  void close();
}
