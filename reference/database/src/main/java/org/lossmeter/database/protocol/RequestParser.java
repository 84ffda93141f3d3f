package org.lossmeter.database.protocol;

import java.util.Arrays;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.MalformedDataException;

/**
 * Parses RESP2 requests, which are arrays of bulk strings, from input split at any byte. Netty's
 * Redis codec would allocate several objects per argument. Not thread-safe.
 */
public final class RequestParser {
  /** Upper bound of the sum of one request's argument lengths. */
  public static final int MAX_REQUEST_BYTES = 2 << 20;

  public static final int MAX_ARGUMENT_COUNT = 4096;

  private static final byte[] NO_INPUT = new byte[0];

  private enum State {
    TYPE,
    DIGITS,
    LENGTH_LINE_FEED,
    CONTENT,
    CONTENT_CARRIAGE_RETURN,
    CONTENT_LINE_FEED
  }

  private final ByteSlices request = new ByteSlices();

  private byte[] input = NO_INPUT;
  private int inputOffset;
  private int inputLength;
  private boolean inputBorrowed;
  private State state = State.TYPE;
  private int missingArgumentCount;
  private int availableBytes;
  private int number;
  private int contentOffset;

  /** Returns the last complete request, which is valid until the next {@link #parseRequest}. */
  public ByteSlices getRequest() {
    return request;
  }

  /** Appends input. {@code bytes} must not change until {@link #retainInput}. */
  public void addInput(byte[] bytes, int length) {
    int unparsedLength = inputLength - inputOffset;
    inputBorrowed = unparsedLength == 0;
    if (inputBorrowed) {
      input = bytes;
    } else {
      input = Arrays.copyOfRange(input, inputOffset, inputLength + length);
      System.arraycopy(bytes, 0, input, unparsedLength, length);
    }
    inputOffset = 0;
    inputLength = unparsedLength + length;
  }

  /** Copies the unparsed input, if it is still in the caller's array. */
  public void retainInput() {
    if (inputBorrowed && hasInput()) {
      input = takeInput();
      inputOffset = 0;
      inputLength = input.length;
      inputBorrowed = false;
    }
  }

  /** Removes and returns the unparsed input. */
  public byte[] takeInput() {
    byte[] unparsed = Arrays.copyOfRange(input, inputOffset, inputLength);
    inputOffset = inputLength;
    return unparsed;
  }

  public boolean hasInput() {
    return inputOffset < inputLength;
  }

  /**
   * Consumes the input up to the end of a request and returns true, or all of it and returns false.
   *
   * @throws MalformedDataException if the request is invalid or exceeds {@code maxRequestBytes}
   */
  public boolean parseRequest(int maxRequestBytes) {
    while (inputOffset < inputLength) {
      switch (state) {
        case TYPE -> {
          expectByte(missingArgumentCount == 0 ? '*' : '$', State.DIGITS);
          number = -1;
        }
        case DIGITS -> parseDigit(input[inputOffset++]);
        case LENGTH_LINE_FEED -> {
          expectByte('\n', missingArgumentCount == 0 ? State.TYPE : State.CONTENT);
          acceptLength(maxRequestBytes);
        }
        case CONTENT -> copyContent();
        case CONTENT_CARRIAGE_RETURN -> expectByte('\r', State.CONTENT_LINE_FEED);
        case CONTENT_LINE_FEED -> {
          expectByte('\n', State.TYPE);
          if (--missingArgumentCount == 0) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private void parseDigit(byte character) {
    if (character == '\r' && number >= 0) {
      state = State.LENGTH_LINE_FEED;
      return;
    }
    if (character < '0' || character > '9' || number == 0) {
      throw new MalformedDataException("unexpected byte " + (character & 0xFF) + " in a length");
    }
    number = Math.max(number, 0) * 10 + character - '0';
    if (missingArgumentCount == 0 && number > MAX_ARGUMENT_COUNT) {
      throw new MalformedDataException(
          "request has more than " + MAX_ARGUMENT_COUNT + " arguments");
    }
    if (missingArgumentCount > 0 && number > availableBytes) {
      throw new MalformedDataException(
          "argument exceeds the request's remaining " + availableBytes + " bytes");
    }
  }

  private void acceptLength(int maxRequestBytes) {
    if (missingArgumentCount > 0) {
      availableBytes -= number;
      contentOffset = request.reserveSlice(number);
    } else if (number == 0) {
      throw new MalformedDataException("request has no command name");
    } else {
      request.clear();
      missingArgumentCount = number;
      availableBytes = maxRequestBytes;
    }
  }

  private void copyContent() {
    int byteCount = Math.min(number, inputLength - inputOffset);
    System.arraycopy(input, inputOffset, request.getArray(), contentOffset, byteCount);
    inputOffset += byteCount;
    contentOffset += byteCount;
    number -= byteCount;
    if (number == 0) {
      state = State.CONTENT_CARRIAGE_RETURN;
    }
  }

  private void expectByte(char expected, State nextState) {
    int actual = Byte.toUnsignedInt(input[inputOffset++]);
    if (actual != expected) {
      throw new MalformedDataException("expected byte " + (int) expected + ", found " + actual);
    }
    state = nextState;
  }
}
