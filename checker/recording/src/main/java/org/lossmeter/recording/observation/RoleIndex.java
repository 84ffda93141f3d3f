package org.lossmeter.recording.observation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Timeline;

/** Looks up role observations by time. It draws no conclusion. Immutable. */
public final class RoleIndex {
  /**
   * The facts at one observation.
   *
   * @param electing whether the latest observation of any node reports an election
   * @param gapStartMillis since when some node has been unobserved, or null
   * @param earlierTerm the highest term of a writable node before this observation
   */
  public record Entry(
      RoleObservation role, boolean electing, @Nullable Long gapStartMillis, long earlierTerm) {}

  private final List<Entry> entries = new ArrayList<>();
  private final Timeline<Entry> timeline = new Timeline<>(entry -> entry.role().millis());
  private final Timeline<RoleObservation> changes = new Timeline<>(RoleObservation::millis);
  private final Timeline<RoleObservation> processChanges = new Timeline<>(RoleObservation::millis);

  private final Map<String, RoleObservation> latest = new TreeMap<>();

  /** {@code observations} is ordered by time. */
  public RoleIndex(List<RoleObservation> observations) {
    Map<String, RoleObservation> lastObserved = new TreeMap<>();

    Long gapStartMillis = null;
    long highestTerm = 0;
    for (RoleObservation role : observations) {
      latest.put(role.node(), role);
      if (role.role() != NodeRole.UNOBSERVED) {
        RoleObservation previous = lastObserved.put(role.node(), role);
        if (previous != null && !previous.hasSameState(role)) {
          changes.add(role);
        }
        if (previous != null && !previous.processIdentity().equals(role.processIdentity())) {
          processChanges.add(role);
        }
      }
      boolean gap = latest.values().stream().anyMatch(last -> last.role() == NodeRole.UNOBSERVED);
      gapStartMillis = gap ? Objects.requireNonNullElse(gapStartMillis, role.millis()) : null;
      boolean electing = latest.values().stream().anyMatch(RoleObservation::electing);
      entries.add(new Entry(role, electing, gapStartMillis, highestTerm));
      highestTerm = Math.max(highestTerm, role.role() == NodeRole.PRIMARY ? role.term() : 0);
    }
    entries.forEach(timeline::add);
  }

  public List<Entry> listEntries() {
    return Collections.unmodifiableList(entries);
  }

  /**
   * Returns the observations after {@code afterMillis}, up to and including {@code untilMillis}.
   */
  public List<RoleObservation> listObservations(long afterMillis, long untilMillis) {
    return timeline.listBetween(afterMillis, untilMillis).stream().map(Entry::role).toList();
  }

  public Set<String> listNodes() {
    return Collections.unmodifiableSet(latest.keySet());
  }

  /** Returns whether the state of {@code node} changed between the two times. */
  public boolean hasChanged(String node, long afterMillis, long untilMillis) {
    return changes.listBetween(afterMillis, untilMillis).stream()
        .anyMatch(change -> change.node().equals(node));
  }

  /** Returns the role after each time that {@code node} went silent, returned or restarted. */
  public List<NodeRole> listProcessChanges(String node, long afterMillis, long untilMillis) {
    return processChanges.listBetween(afterMillis, untilMillis).stream()
        .filter(change -> change.node().equals(node))
        .map(RoleObservation::role)
        .toList();
  }

  /**
   * Returns the whole length of the longest gap that overlaps the interval. An unmeasured gap has
   * the maximum length.
   */
  public long measureLongestGap(long fromMillis, long untilMillis) {
    long longestMillis = 0;
    Long startMillis = null;
    for (Entry entry : timeline.listInForce(fromMillis, untilMillis)) {
      if (entry.role().unmeasured()) {
        return Long.MAX_VALUE;
      }
      if (startMillis != null) {
        longestMillis = Math.max(longestMillis, entry.role().millis() - startMillis);
      }
      startMillis = entry.gapStartMillis();
    }
    return Math.max(longestMillis, startMillis == null ? 0 : untilMillis - startMillis);
  }
}
