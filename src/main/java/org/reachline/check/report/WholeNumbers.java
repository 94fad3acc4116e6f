package org.reachline.check.report;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads an optional count however JSON spells it, such as {@code 1e6} or {@code 3.0}, but never rounds. */
final class WholeNumbers<T> extends JsonDeserializer<T> {
    private final Function<BigDecimal, T> exactly;

    private WholeNumbers(Function<BigDecimal, T> exactly) {
        this.exactly = exactly;
    }

    static SimpleModule module() {
        return new SimpleModule()
                .addDeserializer(Long.class, new WholeNumbers<>(BigDecimal::longValueExact))
                .addDeserializer(Integer.class, new WholeNumbers<>(BigDecimal::intValueExact));
    }

    @Override
    public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        BigDecimal number = parser.currentToken().isNumeric() ? parser.getDecimalValue() : digits(parser.getText());
        if (number == null || number.stripTrailingZeros().scale() > 0) {
            return context.reportInputMismatch(Long.class, "expected a whole number");
        }
        try {
            return exactly.apply(number);
        } catch (ArithmeticException _) {
            throw new InputCoercionException(parser, "a whole number is too large", parser.currentToken(), Long.class);
        }
    }

    /** A number may also be written as a string. */
    private static @Nullable BigDecimal digits(String text) {
        Long number = Longs.tryParse(text.strip());
        return number == null ? null : BigDecimal.valueOf(number);
    }
}
