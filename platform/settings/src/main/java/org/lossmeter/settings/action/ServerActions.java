package org.lossmeter.settings.action;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.settings.Role;

/** The actions that send a command to running database servers. */
public final class ServerActions {
  private ServerActions() {}

  /** A command of an operator, which the adapter must support. */
  public interface Command extends FaultAction {
    @Override
    default ActionProperties describeProperties() {
      return new ActionProperties(Impact.DISRUPTION, Evidence.PROCESSES);
    }

    @Override
    default void validateStep(StepCheck check) {
      check.requireDatabaseTargets();
    }

    @Override
    default boolean mayBlock() {
      return true;
    }
  }

  /** Makes a replica writable. The old primary is not told. */
  public record Promote() implements Command {
    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.promoteTargets();
    }
  }

  /** Makes replicas follow the step's peer. */
  public record Repoint() implements Command {
    public Repoint(StepFields fields) {
      this();
      fields.requireValue("peers");
    }

    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.repointTargets();
    }

    @Override
    public void validateStep(StepCheck check) {
      check.requireDatabaseTargets();
      check.requireThat(
          check.listPeerRoles().equals(List.of(Role.DATABASE)),
          "peers must select one source besides the targets, which must be a database node");
    }
  }

  /** Discards what replicas have received and not applied. */
  public record PurgeRelayLog() implements Command {
    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.purgeRelayLogs();
    }
  }

  /** Sets {@code setting} to {@code value} while the step lasts. */
  public record ChangeSetting(String setting, String value) implements Command {
    public ChangeSetting(StepFields fields) {
      this(fields.requireValue("setting").asName(), fields.requireValue("value").asText());
    }

    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.changeSetting(setting, value);
    }

    @Override
    public void validateStep(StepCheck check) {
      check.requireDatabaseTargets();
      // Effects end in any order, so a second change could restore the first one's value.
      check.requireThat(
          check.earlierSteps().stream()
              .noneMatch(
                  step ->
                      step.parameters() instanceof ChangeSetting earlier
                          && earlier.setting.equals(setting)),
          "an earlier step already changes " + setting);
    }

    @Override
    public boolean hasLastingEffect() {
      return true;
    }
  }

  /** Replicas go on receiving, but apply nothing. */
  public record ApplyStall() implements FaultAction {
    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.SLOWDOWN, Evidence.BACKLOG);
    }

    @Override
    public CompletableFuture<Void> injectFault(StepDriver driver) {
      return driver.stallAppliers();
    }

    @Override
    public void validateStep(StepCheck check) {
      check.requireDatabaseTargets();
    }

    @Override
    public boolean hasLastingEffect() {
      return true;
    }
  }
}
