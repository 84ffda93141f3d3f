package org.lossmeter.settings.action;

import java.io.IOException;
import java.time.Duration;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.settings.Direction;
import org.lossmeter.settings.yaml.Value;

/** The actions on the links between a step's targets and its peers. */
public final class LinkActions {
  private LinkActions() {}

  private interface LinkAction extends FaultAction {
    @Override
    default boolean hasLastingEffect() {
      return true;
    }
  }

  /** Holds all bytes. */
  public record Stall(Direction direction) implements LinkAction {
    public Stall(StepFields fields) {
      this(fields.getChoice("direction", Direction.BOTH));
    }

    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.LINK_OUTAGE, Evidence.HELD_BYTES);
    }

    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.stallLinks(direction);
    }
  }

  /** Resets every connection, also each new one. */
  public record Reset(Direction direction) implements LinkAction {
    public Reset(StepFields fields) {
      this(fields.getChoice("direction", Direction.BOTH));
    }

    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.LINK_OUTAGE, Evidence.RESET_CONNECTIONS);
    }

    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.resetLinks(direction);
    }
  }

  /** Holds each byte for {@code delay}. */
  public record Delay(Direction direction, Duration delay) implements LinkAction {
    public Delay(StepFields fields) {
      this(fields.getChoice("direction", Direction.BOTH), fields.requireDelay());
    }

    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.SLOWDOWN, Evidence.HELD_BYTES);
    }

    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.delayLinks(direction, delay);
    }
  }

  /** Limits each connection to {@code bandwidth} bytes per second. */
  public record Limit(Direction direction, int bandwidth) implements LinkAction {
    public Limit(StepFields fields) {
      this(
          fields.getChoice("direction", Direction.BOTH),
          fields.requireValue("bandwidth").asInt(1, Integer.MAX_VALUE));
    }

    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.SLOWDOWN, Evidence.HELD_BYTES);
    }

    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.limitLinks(direction, bandwidth);
    }
  }

  /** Drops each packet with the probability {@code share}. */
  public record Loss(Direction direction, double share) implements LinkAction {
    private static final double MIN_SHARE = 0.0001;
    private static final double MAX_SHARE = 0.9;

    public Loss(StepFields fields) {
      this(fields.getChoice("direction", Direction.BOTH), readShare(fields.requireValue("share")));
    }

    private static double readShare(Value value) {
      double share = value.asDecimal(Double.MAX_VALUE);
      if (share < MIN_SHARE || share > MAX_SHARE) {
        throw value.createMismatch(
            "a share from 0.01% to 90%, such as 20% or 0.2; link-stall drops every packet");
      }
      return share;
    }

    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.SLOWDOWN, Evidence.HELD_BYTES);
    }

    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.dropPackets(direction, share);
    }
  }
}
