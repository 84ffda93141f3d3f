package org.lossmeter.settings;

/** How the failover manager chooses among the fenced nodes. */
public enum PromotionPolicy implements Labeled {
  MOST_RECEIVED,
  MOST_APPLIED,
  FIRST_REACHABLE
}
