package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@code conditions.*} settings, which hold for a whole trial.
 *
 * @param sites the processes that the user has listed for each site; see {@link Sites}
 * @param siteLatency null without sites
 */
public record Conditions(
    Duration linkLatency,
    Duration clockSkew,
    double timeoutShare,
    NetworkMode network,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, List<String>> sites,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration siteLatency) {
  /** The settings of a format 1 recording have no {@code network}. */
  public Conditions {
    network = Objects.requireNonNullElse(network, NetworkMode.PROXY);
  }

  public boolean usesNamespaces() {
    return network == NetworkMode.NAMESPACE;
  }

  /** Returns the longest one-way delay between two servers. */
  public Duration computeMaxLatency() {
    return siteLatency == null ? linkLatency : linkLatency.plus(siteLatency);
  }
}
