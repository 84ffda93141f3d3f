package org.lossmeter.report.status;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.SnakeCaseLabeled;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AnswerObstacle;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Forecast;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.Verdict;

/**
 * A campaign's progress, answers and findings at one moment: the JSON format of {@code status}.
 *
 * @param campaignId null, like {@code startedAt}, {@code verdict} and {@code targetBound}, while it
 *     is starting
 * @param profiles including controls and calibrations
 * @param findings the losses first, and the largest of those first
 * @param runningAttempts empty unless the campaign is running; likewise {@code machines}
 */
public record CampaignStatus(
    int formatVersion,
    State state,
    @Nullable String campaignId,
    @Nullable String startedAt,
    boolean sealed,
    @Nullable Verdict verdict,
    @Nullable Double targetBound,
    Trials trials,
    List<Profile> profiles,
    List<Finding> findings,
    List<RunningAttempt> runningAttempts,
    List<Machine> machines) {
  public static final int FORMAT_VERSION = 1;

  public static final CampaignStatus STARTING =
      new CampaignStatus(
          FORMAT_VERSION,
          State.STARTING,
          null,
          null,
          false,
          null,
          null,
          new Trials(0, 0, 0, 0),
          List.of(),
          List.of(),
          List.of(),
          List.of());

  /** Whether a coordinator runs the campaign. */
  public enum State implements SnakeCaseLabeled {
    /** Its coordinator has published no result yet. */
    STARTING,
    RUNNING,
    /** It has no coordinator, and has trials left or attempts to collect. */
    STOPPED,
    COMPLETE;

    public boolean hasCoordinator() {
      return this == STARTING || this == RUNNING;
    }
  }

  /** The numbers of trials. {@code planned} is the sum of the others. */
  public record Trials(int planned, int finished, int running, int queued) {}

  /**
   * One profile, or one variant of it.
   *
   * @param answer null for a control or a calibration
   * @param lossProbabilityBound the highest of {@code faults}; null if one has none
   */
  public record Profile(
      String name,
      @Nullable Integer variant,
      Expectation expectation,
      @Nullable Answer answer,
      List<AnswerObstacle> obstacles,
      @Nullable Double lossProbabilityBound,
      List<Fault> faults) {
    public static Profile of(ProfileView view) {
      ProfileSummary profile = view.getProfile();
      return new Profile(
          profile.name(),
          profile.variant(),
          profile.expectation(),
          view.getAssessment().answer(),
          view.getAssessment().obstacles(),
          view.findHighestBound(CampaignRow::lossProbabilityBound).orElse(null),
          profile.rows().stream().map(row -> Fault.of(view, row)).toList());
    }
  }

  /**
   * The evidence for one fault of a profile.
   *
   * @param trialsNeeded further clean trials for the target bound; null if none can give a yes
   * @param lacksProof whether a yes awaits a loss of a control under this fault
   */
  public record Fault(
      String fault,
      CampaignTotals totals,
      @Nullable Double lossProbabilityBound,
      @Nullable Long trialsNeeded,
      boolean lacksProof) {
    static Fault of(ProfileView view, CampaignRow row) {
      boolean undecided = view.findAnswer().filter(answer -> answer != Answer.NO).isPresent();
      return new Fault(
          Phrases.describeFault(row),
          row.totals(),
          row.lossProbabilityBound(),
          view.findNeed(row).map(Forecast.Row::trialCount).orElse(null),
          undecided && row.lacksRequiredProof());
    }
  }

  /** What an attempt holds against zero loss, from the worst to the least. */
  public enum FindingKind implements SnakeCaseLabeled {
    /** An acknowledged write is lost, or is only in the log. */
    LOSS,
    CALIBRATION_FAILED,
    UNRESOLVED,
    UNCOVERED,
    /** A round of an unfinished attempt may have lost writes. */
    POSSIBLE_LOSS
  }

  /**
   * An attempt with a finding. The expected loss of a control or a calibration is none.
   *
   * @param directory relative to the campaign's
   * @param finished whether the attempt has a recording and a report
   */
  public record Finding(
      FindingKind kind,
      String directory,
      String trialId,
      String profile,
      String fault,
      long lostWrites,
      boolean finished) {}

  /**
   * An attempt that the coordinator supervises.
   *
   * @param round from 1; 0 before the first
   * @param description the same progress as a line of text
   */
  public record RunningAttempt(
      String directory,
      String trialId,
      String profile,
      String fault,
      String phase,
      int round,
      int plannedRounds,
      long elapsedMillis,
      long sent,
      long acknowledged,
      String description) {}

  /**
   * An agent's machine.
   *
   * @param detail the reason for {@code state}; empty if that is {@link #AVAILABLE}
   */
  public record Machine(String agent, String state, String detail) {
    public static final String AVAILABLE = "available";
  }
}
