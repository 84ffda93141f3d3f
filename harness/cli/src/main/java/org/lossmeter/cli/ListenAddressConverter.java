package org.lossmeter.cli;

import org.lossmeter.common.Endpoint;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses {@code HOST:PORT}. Without a host, as in {@code :9100} or {@code 9100}, it is loopback.
 */
final class ListenAddressConverter implements ITypeConverter<Endpoint> {
  @Override
  public Endpoint convert(String text) {
    try {
      return Endpoint.parse(text.replaceFirst("^:?(\\d+)$", "127.0.0.1:$1"));
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException("'" + text + "' is no address; expected HOST:PORT or PORT");
    }
  }
}
