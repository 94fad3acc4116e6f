package org.reachline.report;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.function.Function;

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
        String text = parser.getText();
        try {
            return exactly.apply(new BigDecimal(text.strip()));
        } catch (ArithmeticException | NumberFormatException e) {
            throw new IllegalArgumentException(text + " is not a whole number, or is too large", e);
        }
    }
}
