package org.lossmeter.rules.legacy;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;

/**
 * The parts of a {@code trial.json} of formats 1 to 7 that decide which reads count. These types
 * never change, and share nothing with the observations of the current format.
 */
record LegacyTrial(int formatVersion, JsonNode settings, @Nullable History observations) {
  private static final int FIRST_FORMAT_WITH_OLDER_ROWS = 3;
  private static final int FIRST_FORMAT_WITH_UNORDERED_ACKS = 6;

  /** {@code topology} is null in format 2. */
  record History(
      List<Role> roles,
      List<Round> rounds,
      List<Fault> unplannedFaults,
      @Nullable Topology topology) {
    static final History NONE = new History(List.of(), List.of(), List.of(), null);
  }

  record Topology(Map<String, String> kinds) {}

  record Fault(String kind, String process, @Nullable Long endMillis) {}

  /** The state of a node from {@code millis} until its next poll result. */
  record Role(
      long millis,
      String node,
      String role,
      long term,
      String processIdentity,
      @Nullable String upstream,
      boolean electing,
      @Nullable Map<String, Object> linearLog,
      boolean unmeasured) {
    boolean isPrimary() {
      return role.equals("primary");
    }

    boolean isReplica() {
      return role.equals("replica");
    }

    boolean isUnobserved() {
      return role.equals("unobserved");
    }

    boolean hasReplied() {
      return isPrimary() || isReplica();
    }

    boolean hasSameProcess(Role other) {
      return node.equals(other.node) && processIdentity.equals(other.processIdentity);
    }
  }

  record Round(
      List<Step> steps,
      @Nullable Read read,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Read> intermediateReads) {
    static final Round NONE = new Round(List.of(), null, List.of());

    long findEndMillis() {
      return read == null ? Long.MAX_VALUE : read.endMillis();
    }

    /** Returns the start of the first step that can disturb a process. */
    Optional<Long> findFaultMillis() {
      return steps.stream()
          .filter(step -> !step.wasSkipped() && !step.hasImpact("none"))
          .findFirst()
          .map(Step::startMillis);
    }
  }

  /**
   * @param name null for the final read
   * @param since the previous round's read, if the rows cover only the writes after its cut
   */
  record Read(
      String node,
      long startMillis,
      long endMillis,
      @Nullable String name,
      @Nullable String since) {}

  record Effect(String target, long count) {}

  record StepProperties(String impact, String evidence) {}

  /** {@code properties} is null in format 2, which implies them by {@code action}. */
  record Step(
      String name,
      String action,
      List<String> targets,
      long startMillis,
      @Nullable Long endMillis,
      String status,
      List<Effect> effects,
      @Nullable StepProperties properties) {
    boolean wasSkipped() {
      return status.equals("skipped");
    }

    boolean wasApplied() {
      return status.equals("applied");
    }

    boolean hasImpact(String impact) {
      return !wasSkipped()
          && impact.equals(properties == null ? inferImpact() : properties.impact());
    }

    boolean affectsLinks() {
      return properties == null
          ? action.startsWith("link-")
          : List.of("held_bytes", "reset_connections").contains(properties.evidence());
    }

    boolean hasAffected(String node) {
      return effects.stream()
          .anyMatch(effect -> effect.target().equals(node) && effect.count() > 0);
    }

    boolean restartsNode(String node) {
      return hasImpact("resumption") && targets.contains(node);
    }

    boolean lastsBeyond(long millis) {
      return endMillis == null || endMillis > millis;
    }

    private String inferImpact() {
      return switch (action) {
        case "wait", "heal", "snapshot" -> "none";
        case "signal", "power-cut" -> "exit";
        case "restart" -> "resumption";
        case "external" -> "unknown";
        default -> "disruption";
      };
    }
  }

  /**
   * Converts {@code document} to {@code type}, without the properties that {@code type} lacks.
   *
   * @throws IllegalArgumentException if a property is malformed
   */
  static <T> T convertJson(JsonNode document, Class<T> type) {
    try {
      return Json.getMapper()
          .readerFor(type)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .readValue(document);
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  History getHistory() {
    return Objects.requireNonNullElse(observations, History.NONE);
  }

  /** Returns whether each read also accounts for the rows of earlier rounds. */
  boolean hasOlderRowCounts() {
    return formatVersion >= FIRST_FORMAT_WITH_OLDER_ROWS;
  }

  /** Returns whether an intermediate read leaves the acks of a possible successor undecided. */
  boolean hasUnorderedAcks() {
    return formatVersion >= FIRST_FORMAT_WITH_UNORDERED_ACKS;
  }
}
