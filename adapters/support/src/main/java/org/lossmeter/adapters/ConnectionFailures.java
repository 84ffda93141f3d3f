package org.lossmeter.adapters;

import io.netty.channel.ConnectTimeoutException;
import java.net.SocketTimeoutException;
import java.sql.SQLTimeoutException;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.lossmeter.recording.history.ProbeReply;

/** Classifies the failures of an admission probe's connection. */
public final class ConnectionFailures {
  private ConnectionFailures() {}

  /** A timeout is silence. After any other {@code failure}, a peer refused or closed the socket. */
  public static ProbeReply classifyFailure(Throwable failure) {
    return Stream.of(
                ConnectTimeoutException.class,
                SocketTimeoutException.class,
                SQLTimeoutException.class)
            .anyMatch(type -> ExceptionUtils.indexOfType(failure, type) >= 0)
        ? ProbeReply.SILENT
        : ProbeReply.DISCONNECTED;
  }
}
