package org.reachline.model.language.iec.st;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    private static final Pattern REAL = Pattern.compile("\\d+(\\.\\d+(E[-+]?\\d+)?|E[-+]?\\d+)");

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

    static StTerm read(String token, Location location) {
        if (isString(token)) {
            return untracked(DataType.named(token.startsWith("'") ? "STRING" : "WSTRING"), location);
        }
        Limit.NAME_LENGTH.check(token.length(), location);
        int hash = Character.isDigit(token.charAt(0)) ? -1 : token.indexOf('#');
        String text = token.substring(hash + 1).replace("_", "").strip();
        if (text.equals("TRUE") || text.equals("FALSE")) {
            return StTerm.constant(DataType.BOOL, StValue.of(text.equals("TRUE")), location);
        }
        DataType type = hash >= 0
                ? DataType.named(token.substring(0, hash))
                : REAL.matcher(text).matches() ? DataType.named("REAL") : DataType.ANY_INT;
        if (!type.isTracked()) {
            return untracked(type, location);
        }
        try {
            return StTerm.constant(type, type.equals(DataType.TIME) ? time(text) : integer(text, type), location);
        } catch (NumberFormatException | ArithmeticException _) {
            throw new ModelException(location, "'" + token + "' is no valid literal");
        }
    }

    private static StTerm untracked(DataType type, Location location) {
        return StTerm.constant(type, type.untracked(), location);
    }

    private static StValue integer(String text, DataType type) {
        Matcher parts = INTEGER.matcher(text);
        if (!parts.matches()) {
            throw new NumberFormatException();
        }
        int radix = parts.group(2) == null ? 10 : Integer.parseInt(parts.group(2));
        BigInteger number = new BigInteger(parts.group(1) + parts.group(3), radix);
        return number.bitLength() < Long.SIZE
                ? type.fit(number.longValue())
                : new StValue.Untracked("a number of 2^63 or more");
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
