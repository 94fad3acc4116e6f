package org.reachline.cli.option;

import java.math.BigDecimal;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a positive whole number, written in full or like {@code 2e9}. */
public final class CountConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        try {
            long count = new BigDecimal(text).longValueExact();
            if (count > 0) {
                return count;
            }
        } catch (NumberFormatException | ArithmeticException e) {
            throw notACount(text);
        }
        throw notACount(text);
    }

    private static TypeConversionException notACount(String text) {
        return new TypeConversionException("'" + text + "' is not a positive whole number, such as 5000 or 2e9");
    }
}
