package org.lossmeter.adapters.resp;

import java.util.regex.Pattern;

/** The error replies of RESP servers. */
public final class RespErrors {
  private static final Pattern ARGUMENTS = Pattern.compile("(?s),? with args beginning with.*");

  private RespErrors() {}

  /**
   * Returns {@code reply} without the arguments that a server quotes for an unknown command. Those
   * of AUTH are the user and the password.
   */
  public static String removeArguments(String reply) {
    return ARGUMENTS.matcher(reply).replaceFirst("");
  }
}
