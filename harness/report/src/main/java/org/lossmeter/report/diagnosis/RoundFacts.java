package org.lossmeter.report.diagnosis;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.PrimaryTimeline;
import org.lossmeter.rules.trial.RoleHistory;
import org.lossmeter.rules.trial.WorkerPauses;
import org.lossmeter.settings.topology.ManagerType;

/**
 * The observations and events of one round, with times on the controller's clock.
 *
 * @param faultMillis the start of the first injected step
 * @param endMillis the end of the round's read
 * @param nextMillis the start of the next round, which follows the restore
 * @param timeline the primaries from {@code faultMillis} to {@code endMillis}
 * @param events those from the round's window to {@code nextMillis}, and those without a time
 */
public record RoundFacts(
    TrialRecord trial,
    int number,
    long faultMillis,
    long endMillis,
    long nextMillis,
    List<Event> events,
    RoleHistory history,
    PrimaryTimeline timeline,
    AckHistory acks) {
  /** A node that was reachable this long before the last ack may hold the lost writes. */
  private static final long RECENT_MILLIS = 300;

  /** Returns the rounds that injected a fault, by number. */
  public static Map<Integer, RoundFacts> indexRounds(TrialRecord trial, List<Event> events) {
    Observations observed = Objects.requireNonNullElse(trial.observations(), Observations.NONE);
    RoleHistory history = new RoleHistory(observed.roles());
    AckHistory acks = new AckHistory(events, new WorkerPauses(observed, events));
    NavigableMap<Long, List<Event>> eventsByMillis =
        events.stream()
            .collect(
                Collectors.groupingBy(RoundFacts::getMillis, TreeMap::new, Collectors.toList()));
    Map<Integer, RoundFacts> rounds = new TreeMap<>();
    long nextMillis = Long.MAX_VALUE;
    for (int number = observed.rounds().size(); number >= 1; number--) {
      RoundObservation round = observed.getRound(number);
      StepObservation first = round.findFirstInjection().orElse(null);
      if (first != null) {
        long startMillis =
            Math.min(
                nextMillis,
                round.windowStart() == null ? first.startMillis() : round.windowStart().millis());
        List<Event> selected =
            new ArrayList<>(eventsByMillis.getOrDefault(Long.MIN_VALUE, List.of()));
        eventsByMillis.subMap(startMillis, nextMillis).values().forEach(selected::addAll);
        long endMillis = round.read() == null ? nextMillis : round.read().endMillis();
        rounds.put(
            number,
            new RoundFacts(
                trial,
                number,
                first.startMillis(),
                endMillis,
                nextMillis,
                selected,
                history,
                new PrimaryTimeline(history, first.startMillis(), endMillis),
                acks));
        nextMillis = startMillis;
      }
    }
    return rounds;
  }

  /** Returns {@link Long#MIN_VALUE} for an event without a time. */
  public static long getMillis(Event event) {
    return event.readNumber(Event.MILLIS, Long.MIN_VALUE);
  }

  public Observations getObservations() {
    return Objects.requireNonNull(trial.observations());
  }

  /** Returns the gaps in acks from the fault to the read; empty if acks were not observed. */
  public Optional<List<AckHistory.Interval>> findOutages() {
    // Until the read ends, no restore can have ended an outage.
    boolean hasRead = getObservations().getRound(number).read() != null;
    long startMillis = findDowntimeStartMillis();
    return acks.findOutages(
            faultMillis, findLoadEndMillis(), hasRead ? endMillis : findLoadEndMillis())
        .map(outages -> startMillis == faultMillis ? outages : clipOutages(outages, startMillis));
  }

  /**
   * The steps before the reference step only prepare it, and their outages last as long as they
   * say. That ends with a step that halts the primary, or with a promotion.
   */
  private long findDowntimeStartMillis() {
    long referenceMillis =
        getObservations()
            .getRound(number)
            .findReferenceStep()
            .filter(StepObservation::injectsFault)
            .map(StepObservation::startMillis)
            .orElse(faultMillis);
    Optional<String> primary = history.findLastPrimary(faultMillis).map(RoleObservation::node);
    if (referenceMillis <= faultMillis
        || primary.isEmpty()
        || !history.listPromotions(faultMillis, referenceMillis).isEmpty()) {
      return faultMillis;
    }
    return streamSteps()
        .filter(step -> step.hasImpact(Impact.EXIT, Impact.PAUSE))
        .filter(step -> step.targets().contains(primary.get()))
        .mapToLong(StepObservation::startMillis)
        .reduce(referenceMillis, Math::min);
  }

  private static List<AckHistory.Interval> clipOutages(
      List<AckHistory.Interval> outages, long startMillis) {
    return outages.stream()
        .filter(gap -> gap.endMillis() > startMillis)
        .map(
            gap ->
                new AckHistory.Interval(Math.max(startMillis, gap.startMillis()), gap.endMillis()))
        .toList();
  }

  /** A failure of the harness in this round may be why its acks did not resume. */
  boolean wasEndedByHarness() {
    Invalidity invalidity = trial.invalidity();
    return invalidity != null
        && invalidity.cause() != null
        && (getObservations().getRound(number).read() == null
            || invalidity.hasDisturbedRound(number));
  }

  /** The load's clock loses time at a takeover, so an outage can be longer than it appears. */
  boolean hasTakeoverAfterFault() {
    // An event in the lost time is dated one millisecond before the successor's first observation.
    return streamEvents(EventKinds.CONTROLLER_TAKEOVER)
        .mapToLong(RoundFacts::getMillis)
        .anyMatch(millis -> millis >= faultMillis - 1 && millis < findLoadEndMillis());
  }

  private long findLoadEndMillis() {
    ReadObservation read = getObservations().getRound(number).read();
    return Math.min(
        getObservations().totalLoad().millis(), read == null ? endMillis : read.startMillis());
  }

  /** Returns the round's drawn variants and steps, or else the fault's settings. */
  public JsonNode getDraw() {
    return Objects.requireNonNullElse(
        getObservations().getRound(number).draw(), trial.settings().path("fault"));
  }

  /** Returns the planned value of {@code field}, such as the signal; empty if it has none. */
  public String readStepField(StepObservation step, String field) {
    return getDraw()
        .path("steps")
        .valueStream()
        .filter(planned -> planned.path("name").asText().equals(step.name()))
        .map(planned -> planned.path(field).asText())
        .findFirst()
        .orElse("");
  }

  public Stream<StepObservation> streamSteps() {
    return getObservations().getRound(number).steps().stream()
        .filter(step -> step.status() != StepObservation.Status.SKIPPED);
  }

  /** Returns the steps with {@code action} on {@code target} that began by {@code untilMillis}. */
  Stream<StepObservation> streamSteps(String action, String target, long untilMillis) {
    return streamSteps()
        .filter(
            step ->
                step.action().equals(action)
                    && step.targets().contains(target)
                    && step.startMillis() <= untilMillis);
  }

  /** Returns the timed events of {@code kind} up to the end of the read. */
  public Stream<Event> streamEvents(String kind) {
    return events.stream()
        .filter(
            event ->
                event.kind().equals(kind)
                    && getMillis(event) != Long.MIN_VALUE
                    && getMillis(event) <= endMillis);
  }

  Stream<Event> streamEvents(String kind, String node) {
    return streamEvents(kind).filter(event -> event.node().equals(node));
  }

  public List<RoleObservation> listPromotions() {
    return history.listPromotions(faultMillis, endMillis);
  }

  /** Returns the state of {@code node} at the fault, and its changes until the next round. */
  public List<RoleObservation> listRoles(String node) {
    List<RoleObservation> roles = new ArrayList<>();
    for (RoleObservation role : getObservations().roles()) {
      if (role.node().equals(node) && role.millis() < nextMillis) {
        if (role.millis() <= faultMillis) {
          roles.clear();
        }
        roles.add(role);
      }
    }
    return roles;
  }

  /** Returns the first observation of a new process of {@code node}, by {@code untilMillis}. */
  Optional<RoleObservation> findRestart(String node, long untilMillis) {
    List<RoleObservation> replies =
        listRoles(node).stream()
            .filter(role -> !role.processIdentity().isEmpty() && role.millis() <= untilMillis)
            .toList();
    return replies.stream()
        .filter(role -> !role.processIdentity().equals(replies.get(0).processIdentity()))
        .findFirst();
  }

  boolean isUnreachable(String node, long millis) {
    return listRoles(node).stream()
        .filter(role -> role.millis() <= millis)
        .reduce((earlier, later) -> later)
        .filter(role -> role.role() == NodeRole.UNREACHABLE)
        .isPresent();
  }

  /** Returns the steps on the link between two nodes that began by {@code untilMillis}. */
  Stream<StepObservation> streamLinkSteps(String node, String peer, long untilMillis) {
    return streamSteps()
        .filter(step -> step.affectsLink(node, peer) && step.startMillis() <= untilMillis);
  }

  /**
   * Returns whether {@code replica} was down or impaired at the last ack of {@code primary} by
   * {@code untilMillis}.
   */
  boolean wasBehind(String primary, String replica, long untilMillis) {
    long lastAckMillis = acks.findLastAck(primary, 0, untilMillis).orElse(untilMillis);
    return isUnreachable(replica, lastAckMillis - RECENT_MILLIS)
        || streamLinkSteps(primary, replica, lastAckMillis)
            .anyMatch(step -> step.lastsBeyond(lastAckMillis - RECENT_MILLIS));
  }

  /**
   * Returns whether {@code peer} had writes of {@code primary} that {@code replica} lacked. If acks
   * wait for a replica, a slow one still has all that were acknowledged while the other was cut
   * off.
   */
  boolean wasAhead(String primary, String peer, String replica, long untilMillis) {
    if (!wasBehind(primary, peer, untilMillis)) {
      return wasBehind(primary, replica, untilMillis);
    }
    long lastAckMillis = acks.findLastAck(primary, 0, untilMillis).orElse(untilMillis);
    Predicate<String> wasCutOff =
        node ->
            isUnreachable(node, lastAckMillis - RECENT_MILLIS)
                || isLinkCut(primary, node, lastAckMillis);
    return !readSetting("replication.mode").equals("async")
        && wasCutOff.test(replica)
        && !wasCutOff.test(peer);
  }

  /**
   * Returns whether only delays separated {@code peer} from {@code primary} at its last ack, and
   * they were together shorter than one that had already held back the writes to {@code replica}.
   */
  boolean wasDelayedLess(String primary, String peer, String replica, long untilMillis) {
    long lastAckMillis = acks.findLastAck(primary, 0, untilMillis).orElse(untilMillis);
    List<StepObservation> peerSteps =
        streamLinkSteps(primary, peer, lastAckMillis)
            .filter(step -> step.lastsBeyond(lastAckMillis - RECENT_MILLIS))
            .toList();
    if (isUnreachable(peer, lastAckMillis - RECENT_MILLIS)
        || peerSteps.stream().anyMatch(step -> readDelayMillis(step) == 0)) {
      return false;
    }
    long peerLagMillis = peerSteps.stream().mapToLong(this::readDelayMillis).sum();
    return streamLinkSteps(primary, replica, lastAckMillis)
        .filter(step -> step.lastsBeyond(lastAckMillis))
        .filter(
            step ->
                !readStepField(step, "direction")
                    .equals(step.targets().contains(primary) ? "inbound" : "outbound"))
        .anyMatch(
            step ->
                Math.min(readDelayMillis(step), lastAckMillis - step.startMillis())
                    > peerLagMillis);
  }

  /** Returns 0 unless {@code step} is a {@code link-delay} with a known delay. */
  private long readDelayMillis(StepObservation step) {
    String delay = readStepField(step, "delay");
    return step.action().equals("link-delay") && !delay.isEmpty() && !delay.contains("..")
        ? Durations.parse(delay).toMillis()
        : 0;
  }

  boolean isPromotedByOperator(RoleObservation promotion) {
    return streamSteps("promote", promotion.node(), promotion.millis()).findAny().isPresent();
  }

  boolean hasBuiltinManager() {
    return readSetting("failover.manager").equals(ManagerType.BUILTIN.name());
  }

  Stream<String> streamPeers(String node) {
    return history.listNodes().stream().filter(peer -> !peer.equals(node));
  }

  /** Returns when {@code node} was first cut off from every other running node. */
  OptionalLong findIsolation(String node) {
    return LongStream.concat(
            streamSteps().mapToLong(StepObservation::startMillis),
            streamPeers(node)
                .flatMap(peer -> listRoles(peer).stream())
                .mapToLong(RoleObservation::millis))
        .filter(millis -> millis >= faultMillis && millis <= endMillis)
        .filter(
            millis ->
                streamPeers(node)
                    .allMatch(peer -> isUnreachable(peer, millis) || isLinkCut(node, peer, millis)))
        .min();
  }

  /** Returns the text of the recorded setting with the dotted {@code key}; empty if it is unset. */
  Optional<String> findSite(String node) {
    return trial
        .settings()
        .at("/conditions/sites")
        .propertyStream()
        .filter(site -> site.getValue().valueStream().anyMatch(name -> name.asText().equals(node)))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  String readSetting(String key) {
    return trial.settings().at("/" + key.replace('.', '/')).asText();
  }

  /** Returns the adapter's account of {@code mechanism}, with any matching line of the log. */
  Optional<LossCause> findAdapterCause(LossMechanism mechanism, String node) {
    return events.stream()
        .filter(
            event -> event.kind().equals(EventKinds.POSSIBLE_CAUSE) && event.node().equals(node))
        .filter(event -> mechanism.getLabel().equals(event.details().get("mechanism")))
        .findFirst()
        .map(
            event ->
                LossCause.parseEvent(mechanism, event).addObservation(quoteLog(mechanism, node)));
  }

  Stream<Event> streamLogLines(LossMechanism mechanism, String node) {
    return streamEvents(EventKinds.SERVER_LOG, node)
        .filter(event -> mechanism.getLabel().equals(event.details().get("mechanism")));
  }

  /** Returns a sentence that quotes the node's log; empty if it does not show {@code mechanism}. */
  String quoteLog(LossMechanism mechanism, String node) {
    return streamLogLines(mechanism, node)
        .findFirst()
        .map(event -> node + " logged \"" + event.details().get("text") + "\".")
        .orElse("");
  }

  private boolean isLinkCut(String node, String peer, long millis) {
    return streamLinkSteps(node, peer, millis)
        .filter(step -> Set.of("link-stall", "link-reset").contains(step.action()))
        .anyMatch(step -> step.endMillis() == null || step.endMillis() > millis);
  }
}
