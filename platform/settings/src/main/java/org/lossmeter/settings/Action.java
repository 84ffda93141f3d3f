package org.lossmeter.settings;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.function.Function;
import org.lossmeter.common.Json;
import org.lossmeter.settings.action.ControlActions;
import org.lossmeter.settings.action.DiskActions;
import org.lossmeter.settings.action.FaultAction;
import org.lossmeter.settings.action.HookedAction;
import org.lossmeter.settings.action.LinkActions;
import org.lossmeter.settings.action.ProcessActions;
import org.lossmeter.settings.action.ServerActions;
import org.lossmeter.settings.action.StepFields;

/** The name of each {@link FaultAction} in the settings. */
@SuppressWarnings("ImmutableEnumChecker") // Every reader is a constructor.
public enum Action implements Labeled {
  SIGNAL(ProcessActions.SendSignal.class, ProcessActions.SendSignal::new),
  POWER_CUT(ProcessActions.PowerCut.class, ProcessActions.PowerCut::new),
  PERIODIC_PAUSE(ProcessActions.PeriodicPause.class, ProcessActions.PeriodicPause::new),
  RESTART(ProcessActions.Restart.class, fields -> new ProcessActions.Restart()),
  SNAPSHOT(DiskActions.Snapshot.class, fields -> new DiskActions.Snapshot()),
  WIPE(DiskActions.Wipe.class, DiskActions.Wipe::new),
  LINK_STALL(LinkActions.Stall.class, LinkActions.Stall::new),
  LINK_DELAY(LinkActions.Delay.class, LinkActions.Delay::new),
  LINK_LIMIT(LinkActions.Limit.class, LinkActions.Limit::new),
  LINK_LOSS(LinkActions.Loss.class, LinkActions.Loss::new),
  LINK_RESET(LinkActions.Reset.class, LinkActions.Reset::new),
  DISK_STALL(DiskActions.Stall.class, fields -> new DiskActions.Stall()),
  DISK_DELAY(DiskActions.Delay.class, DiskActions.Delay::new),
  DISK_FULL(DiskActions.Full.class, fields -> new DiskActions.Full()),
  DISK_ERROR(DiskActions.Failure.class, fields -> new DiskActions.Failure()),
  APPLY_STALL(ServerActions.ApplyStall.class, fields -> new ServerActions.ApplyStall()),
  LOAD_BURST(ControlActions.LoadBurst.class, ControlActions.LoadBurst::new),
  SWITCHOVER(ControlActions.Switchover.class, fields -> new ControlActions.Switchover()),
  PROMOTE(ServerActions.Promote.class, fields -> new ServerActions.Promote()),
  REPOINT(ServerActions.Repoint.class, ServerActions.Repoint::new),
  PURGE_RELAY_LOG(ServerActions.PurgeRelayLog.class, fields -> new ServerActions.PurgeRelayLog()),
  CHANGE_SETTING(ServerActions.ChangeSetting.class, ServerActions.ChangeSetting::new),
  WAIT(ControlActions.Wait.class, ControlActions.Wait::new),
  HEAL(ControlActions.Heal.class, fields -> new ControlActions.Heal()),
  EXTERNAL(ControlActions.External.class, ControlActions.External::new);

  private final Class<? extends FaultAction> type;
  private final Function<StepFields, FaultAction> reader;

  Action(Class<? extends FaultAction> type, Function<StepFields, FaultAction> reader) {
    this.type = type;
    this.reader = reader;
  }

  static Action of(FaultAction parameters) {
    if (parameters instanceof HookedAction hooked) {
      return of(hooked.action());
    }
    return Arrays.stream(values())
        .filter(action -> action.type.isInstance(parameters))
        .findFirst()
        .orElseThrow();
  }

  public FaultAction readParameters(StepFields fields) {
    return reader.apply(fields);
  }

  FaultAction decodeParameters(JsonNode step) {
    return Json.getMapper().convertValue(step, type);
  }
}
