package org.reachline.cli.option;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a number of bytes, such as {@code 512m}, {@code 1.5G} or {@code 4GiB}. Units are powers of 1,024. */
public final class SizeConverter implements ITypeConverter<Long> {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,19}(?:\\.\\d+)?) ?(?:([kmgt])i?)?b?");
    private static final long SMALLEST_BYTES = 1 << 20;

    @Override
    public Long convert(String text) {
        Matcher size = SIZE.matcher(text.toLowerCase(Locale.ROOT));
        if (size.matches()) {
            int power = size.group(2) == null ? 0 : "kmgt".indexOf(size.group(2)) + 1;
            BigInteger bytes = new BigDecimal(size.group(1))
                    .multiply(BigDecimal.TWO.pow(10 * power))
                    .toBigInteger();
            if (bytes.bitLength() < Long.SIZE && bytes.longValue() >= SMALLEST_BYTES) {
                return bytes.longValue();
            }
        }
        throw new TypeConversionException("'" + text + "' is not a size of 1m or more, such as 512m or 4g");
    }
}
