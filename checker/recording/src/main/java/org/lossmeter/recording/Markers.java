package org.lossmeter.recording;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The markers of a trial, in a few bytes each. Only a window can be marked again, and then its
 * latest marker applies. Not thread-safe.
 */
public final class Markers {
  private final Map<String, StepMarkers> markersByStep = new LinkedHashMap<>();

  public static Markers of(Collection<Marker> markers) {
    Markers result = new Markers();
    markers.forEach(result::addMarker);
    return result;
  }

  public void addMarker(Marker marker) {
    markersByStep.computeIfAbsent(marker.step(), step -> new StepMarkers()).append(marker);
  }

  public long countMarkers() {
    return markersByStep.values().stream().mapToLong(step -> step.count).sum();
  }

  /**
   * Returns the steps in ascending order of their markers' sum, which is about their order in time.
   */
  public List<String> listSteps() {
    return markersByStep.entrySet().stream()
        .sorted(
            Comparator.comparingLong(
                    (Map.Entry<String, StepMarkers> step) -> step.getValue().beforeSum)
                .thenComparing(Map.Entry::getKey))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Decodes the markers of {@code step}, by client ID. */
  public Map<Integer, Marker> decodeStep(String step) {
    Map<Integer, Marker> markers = new HashMap<>();
    StepMarkers encoded = markersByStep.getOrDefault(step, new StepMarkers());
    GammaList.Reader reader = encoded.fields.openReader();
    for (int index = 0; index < encoded.count; index++) {
      int clientId = (int) (reader.readNext() - 1);
      long before = reader.readNext() - 1;
      markers.merge(
          clientId,
          new Marker(clientId, step, before, before + reader.readNext() - 1),
          (earlier, later) -> earlier.before() > later.before() ? earlier : later);
    }
    return markers;
  }

  /** Decodes one step at a time. */
  public Stream<Marker> streamMarkers() {
    return listSteps().stream().flatMap(step -> decodeStep(step).values().stream());
  }

  /** Decodes every marker, ordered by client ID, sequence number and step. */
  public List<Marker> listByClient() {
    return streamMarkers()
        .sorted(
            Comparator.comparingInt(Marker::clientId)
                .thenComparingLong(Marker::before)
                .thenComparing(Marker::step))
        .toList();
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Markers other && listByClient().equals(other.listByClient());
  }

  @Override
  public int hashCode() {
    return markersByStep.keySet().hashCode();
  }

  private static final class StepMarkers {
    private final GammaList fields = new GammaList();
    private int count;
    private long beforeSum;

    void append(Marker marker) {
      fields.append(Integer.toUnsignedLong(marker.clientId()) + 1);
      fields.append(marker.before() + 1);
      fields.append(marker.after() - marker.before() + 1);
      count++;
      beforeSum += marker.before();
    }
  }
}
