package org.lossmeter.adapter;

/** The account under which an adapter connects. {@code password} is empty if there is none. */
public record DatabaseLogin(String user, String password) {
  /** Omits {@code password}, which must not reach a log. */
  @Override
  public String toString() {
    return user;
  }
}
