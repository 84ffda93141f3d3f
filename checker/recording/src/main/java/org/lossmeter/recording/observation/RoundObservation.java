package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.history.RoundSamples;

/**
 * One injection of the trial's fault, up to the read that follows it. A null value was not
 * observed.
 *
 * @param steps the steps that were begun, in order
 * @param completed false if the fault was interrupted, or an effect was lifted before its time
 * @param effectsEndMillis when the last step had run and the last effect had ended, including those
 *     of harness faults on the failover manager
 * @param windowStart the counters at the marker {@link org.lossmeter.recording.Marker#WINDOW_STEP}
 * @param faultStart the counters at the marker of the first injected step
 * @param promotion the first counters after the last promotion or restart of a primary, or after
 *     {@code effectsEndMillis} if there was none
 * @param end the last counters before the read
 * @param read the read of the settled primary, which may be the final read in the last round
 * @param intermediateReads the reads of primaries before the cluster settled, in order
 * @param draw the variants, steps and targets that the round drew from the seed; no rule reads it
 * @param restore what the restore after the round found and repaired
 * @param deliveryMillis the time from the marker of each delayed injection until the machines of
 *     the primary and the targets responded, by the step's name. After the first injection, it
 *     includes the part of the pause before the marker
 * @param blockedReads the new primaries that were replaced before their read, while a worker or a
 *     machine did not answer
 * @param harness null if the fault or its load window is incomplete
 * @param samples a stored recording holds them in a table of their own
 */
@RecordBuilder
public record RoundObservation(
    List<StepObservation> steps,
    boolean completed,
    @Nullable Long effectsEndMillis,
    @Nullable LoadObservation windowStart,
    @Nullable LoadObservation faultStart,
    @Nullable LoadObservation promotion,
    @Nullable LoadObservation end,
    @Nullable ReadObservation read,
    List<ReadObservation> intermediateReads,
    @Nullable JsonNode draw,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<RestoreObservation> restore,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Long> deliveryMillis,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> blockedReads,
    @Nullable HarnessObservation harness,
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = NoSamples.class)
        RoundSamples samples)
    implements RoundObservationBuilder.With {
  /** The round of an attempt that ended before its fault was due. */
  public static final RoundObservation NONE =
      new RoundObservation(List.of(), true, null, null, null, null, null, null);

  /** Makes Jackson omit {@link RoundSamples#NONE}. */
  record NoSamples() {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof NoSamples || RoundSamples.NONE.equals(other);
    }

    @Override
    public int hashCode() {
      return RoundSamples.NONE.hashCode();
    }
  }

  public RoundObservation {
    samples = Objects.requireNonNullElse(samples, RoundSamples.NONE);
    steps = List.copyOf(steps);
    restore = List.copyOf(restore);
    blockedReads = List.copyOf(blockedReads);
    deliveryMillis = Collections.unmodifiableMap(new TreeMap<>(deliveryMillis));
    intermediateReads = List.copyOf(intermediateReads);
  }

  /** Creates a round without a draw or intermediate reads. */
  public RoundObservation(
      List<StepObservation> steps,
      boolean completed,
      @Nullable Long effectsEndMillis,
      @Nullable LoadObservation windowStart,
      @Nullable LoadObservation faultStart,
      @Nullable LoadObservation promotion,
      @Nullable LoadObservation end,
      @Nullable ReadObservation read) {
    this(
        steps,
        completed,
        effectsEndMillis,
        windowStart,
        faultStart,
        promotion,
        end,
        read,
        List.of(),
        null,
        List.of(),
        Map.of(),
        List.of(),
        null,
        RoundSamples.NONE);
  }

  /** Appends {@code furtherSteps}, whose effects ended at {@code endMillis}. */
  public RoundObservation withFurtherSteps(
      List<StepObservation> furtherSteps, @Nullable Long endMillis) {
    return withSteps(Stream.concat(steps.stream(), furtherSteps.stream()).toList())
        .withEffectsEndMillis(endMillis);
  }

  /** Returns the acks of {@code node} between the promotion and the read; 0 if unobserved. */
  public long countAcksAfterPromotion(String node) {
    return promotion == null || end == null
        ? 0
        : end.countAcknowledgedBy(node) - promotion.countAcknowledgedBy(node);
  }

  /** Returns the end of the round's read. A round without one has no end. */
  public long findEndMillis() {
    return read == null ? Long.MAX_VALUE : read.endMillis();
  }

  /** Returns the step {@link Marker#REFERENCE_STEP}, or else the first injection. */
  public Optional<StepObservation> findReferenceStep() {
    return steps.stream()
        .filter(step -> step.name().equals(Marker.REFERENCE_STEP))
        .findFirst()
        .or(this::findFirstInjection);
  }

  public Optional<StepObservation> findFirstInjection() {
    return steps.stream().filter(StepObservation::injectsFault).findFirst();
  }
}
