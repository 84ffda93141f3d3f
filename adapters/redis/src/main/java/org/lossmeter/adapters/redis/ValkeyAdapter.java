package org.lossmeter.adapters.redis;

/** The adapter for {@code database.type: valkey}, which differs only in its program's name. */
public final class ValkeyAdapter extends RedisAdapter {
  @Override
  public String getType() {
    return "valkey";
  }
}
