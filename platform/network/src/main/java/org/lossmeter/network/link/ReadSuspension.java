package org.lossmeter.network.link;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.EnumSet;
import java.util.Set;

/** The independent reasons to stop reading a channel. It is read only while none is active. */
enum ReadSuspension {
  LINK_FULL,
  DESTINATION_UNWRITABLE;

  private static final AttributeKey<Set<ReadSuspension>> ACTIVE =
      AttributeKey.valueOf(ReadSuspension.class, "active");

  /** Must run on the event loop of {@code channel}. */
  void setActive(Channel channel, boolean active) {
    channel.attr(ACTIVE).setIfAbsent(EnumSet.noneOf(ReadSuspension.class));
    Set<ReadSuspension> reasons = channel.attr(ACTIVE).get();
    if (active) {
      reasons.add(this);
    } else {
      reasons.remove(this);
    }
    channel.config().setAutoRead(reasons.isEmpty());
  }
}
