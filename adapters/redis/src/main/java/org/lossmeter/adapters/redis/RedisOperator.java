package org.lossmeter.adapters.redis;

import java.io.IOException;
import org.lossmeter.adapter.NodeOperator;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.AttemptPlan;
import redis.clients.jedis.Jedis;

/** An operator's commands to a Redis or Valkey server. */
record RedisOperator(AttemptPlan plan, RedisConnector connector) implements NodeOperator {
  @Override
  public void promoteNode(String node) throws IOException {
    connector.runQuery(node, TIMEOUT, Jedis::replicaofNoOne);
  }

  @Override
  public boolean repointNode(String node, String source) throws IOException {
    Endpoint route = plan.resolveRoute(node, source);
    // The reply is longer if the node already has this source.
    return connector
            .runQuery(node, TIMEOUT, jedis -> jedis.replicaof(route.host(), route.port()))
            .equals("OK")
        && Polling.waitUntil(
            TIMEOUT,
            () -> "up".equals(connector.queryInfo(node).fields().get("master_link_status")));
  }

  @Override
  public String querySetting(String node, String name) throws IOException {
    return connector.queryParameter(node, RedisFormat.INSTANCE.normalizeName(name));
  }

  @Override
  public void storeSetting(String node, String name, String value) throws IOException {
    connector.runQuery(node, TIMEOUT, jedis -> jedis.configSet(name, value));
  }

  @Override
  public void close() {
    // Each call closes its own connection.
  }
}
