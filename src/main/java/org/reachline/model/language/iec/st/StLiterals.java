package org.reachline.model.language.iec.st;

import com.google.common.collect.Streams;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;

/** Reads the literals of Structured Text, which are in upper case. */
final class StLiterals {
    static final StValue FINER_TIME = new StValue.Untracked("a time that is no whole number of milliseconds");

    private static final Map<String, String> MILLIS = Map.of(
            "D", "86400000", "H", "3600000", "M", "60000", "S", "1000", "MS", "1", "US", "0.001", "NS", "0.000001");
    private static final Pattern TIME_PART = Pattern.compile("(\\d+(?:\\.\\d+)?)(MS|US|NS|D|H|M|S)");
    private static final Pattern TIME = Pattern.compile("[-+]?(?:" + TIME_PART + ")+");
    private static final Pattern INTEGER = Pattern.compile("([-+]?)(?:(2|8|10|16)#)?(\\p{XDigit}+)");
    private static final Pattern REAL = Pattern.compile("[-+]?\\d+(\\.\\d+(E[-+]?\\d+)?|E[-+]?\\d+)");

    private StLiterals() {}

    static boolean isLiteral(String token) {
        return token.equals("TRUE")
                || token.equals("FALSE")
                || token.contains("#")
                || isString(token)
                || (!token.isEmpty() && Character.isDigit(token.charAt(0)));
    }

    private static boolean isString(String token) {
        return token.length() > 1 && (token.startsWith("'") || token.startsWith("\""));
    }

    /** A number may begin with its sign. */
    static StOperand read(String token, Location location) {
        if (isString(token)) {
            return untracked(DataType.named(token.startsWith("'") ? "STRING" : "WSTRING"), location);
        }
        Limit.NAME_LENGTH.check(token.length(), location);
        int hash = Character.isLetter(token.charAt(0)) || token.startsWith("_") ? token.indexOf('#') : -1;
        String prefix = token.substring(0, Math.max(hash, 0));
        String text = token.substring(hash + 1).replace("_", "").strip();
        if ((text.equals("TRUE") || text.equals("FALSE")) && (hash < 0 || prefix.equals("BOOL"))) {
            return StOperand.of(StTerm.constant(DataType.BOOL, StValue.of(text.equals("TRUE")), location), false);
        }
        DataType type = hash >= 0
                ? DataType.named(prefix.matches("L?T") ? "TIME" : prefix)
                : REAL.matcher(text).matches() ? DataType.named("REAL") : DataType.ANY_INT;
        if (!type.isTracked()) {
            return untracked(type, location);
        }
        try {
            if (type.equals(DataType.TIME)) {
                return StOperand.of(StTerm.constant(type, type.fit(time(text)), location), false);
            }
            BigInteger number = integer(text);
            return hash >= 0
                    ? new StOperand(type, false, _ -> constant(number, type, location))
                    : new StOperand(
                            typeOf(number, DataType.ANY),
                            false,
                            expected -> constant(number, typeOf(number, expected), location));
        } catch (NumberFormatException | ArithmeticException _) {
            throw new ModelException(location, "'" + token + "' is no valid literal");
        }
    }

    private static StOperand untracked(DataType type, Location location) {
        return StOperand.of(StTerm.constant(type, type.untracked(), location), false);
    }

    /** A number without a type has the expected one if that holds it, or else the least one of that kind, or else a signed one. */
    private static DataType typeOf(BigInteger number, DataType expected) {
        Stream<DataType> alike = expected.isInteger() && !expected.signed()
                ? Stream.of(DataType.unsigned(number.bitLength()))
                : DataType.ANY_BIT.accepts(expected)
                        ? Stream.of(DataType.bitString(number.bitLength()))
                        : Stream.empty();
        return Streams.concat(
                        Stream.of(expected),
                        alike,
                        Stream.of("SINT", "INT", "DINT", "LINT").map(DataType::named))
                .filter(type -> holds(type, number))
                .findFirst()
                .orElse(DataType.named("ULINT"));
    }

    private static boolean holds(DataType type, BigInteger number) {
        return (type.isInteger() || type.isBitString())
                && (type.signed()
                        ? number.bitLength() < type.bits()
                        : number.signum() >= 0 && number.bitLength() <= type.bits());
    }

    private static StTerm constant(BigInteger number, DataType type, Location location) {
        if (!holds(type, number)) {
            throw new ModelException(location, "the type " + type.name() + " does not hold " + number);
        }
        return StTerm.constant(type, type.fit(number.longValue()), location);
    }

    private static BigInteger integer(String text) {
        Matcher parts = INTEGER.matcher(text);
        if (!parts.matches()) {
            throw new NumberFormatException();
        }
        int radix = parts.group(2) == null ? 10 : Integer.parseInt(parts.group(2));
        return new BigInteger(parts.group(1) + parts.group(3), radix);
    }

    private static StValue time(String text) {
        if (!TIME.matcher(text).matches()) {
            throw new NumberFormatException();
        }
        BigDecimal millis = TIME_PART
                .matcher(text)
                .results()
                .map(part -> new BigDecimal(part.group(1)).multiply(new BigDecimal(MILLIS.get(part.group(2)))))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        return millis.stripTrailingZeros().scale() > 0
                ? FINER_TIME
                : new StValue.Known(millis.longValueExact() * (text.startsWith("-") ? -1 : 1));
    }
}
