package org.reachline.model.language.iec.st;

import static org.reachline.model.language.iec.st.DataType.ANY;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The rules by which 4diac finds the type that an operator or a function expects of an operand. ANY stands for none. */
final class ExpectedTypes {
    private ExpectedTypes() {}

    /** Returns the type of the operands of arithmetic that is like a given one. */
    static DataType asNumber(DataType type) {
        if (type.isBitString()) {
            return type.isBool() ? DataType.named("SINT") : DataType.unsigned(type.bits());
        }
        return DataType.ANY_NUM.accepts(type) ? type : ANY;
    }

    /** Returns the type of the operands of AND, OR, XOR and NOT that is like a given one. */
    static DataType asBits(DataType type) {
        return type.isInteger() ? DataType.bitString(type.bits()) : DataType.ANY_BIT.accepts(type) ? type : ANY;
    }

    /** An operand is expected to be like the result, unless that does not go with the other operand. */
    static DataType beside(DataType result, DataType other) {
        boolean clashes = result.isInteger()
                && result.signed()
                && other.isInteger()
                && result.commonWith(other).isEmpty();
        return result.equals(ANY) || clashes ? other : result;
    }

    /** Returns the type that an operation on two operands is taken to have while no place is known. */
    static DataType ofResult(DataType one, DataType other) {
        if (one.equals(ANY) || other.equals(ANY)) {
            return one.equals(ANY) ? other : one;
        }
        return holding(one, other).orElseGet(() -> DataType.unsigned(Math.max(one.bits(), other.bits())));
    }

    /** Returns the type that is expected of those arguments of a function that share a type within some family. */
    static DataType shared(DataType family, DataType result, List<StOperand> arguments) {
        if (result.isTracked() && !result.equals(ANY) && family.accepts(result)) {
            return result;
        }
        Optional<DataType> common = Optional.empty();
        for (StOperand argument : arguments) {
            DataType type = argument.declared();
            common = common.isEmpty() ? Optional.of(type) : holding(common.get(), type);
        }
        return common.filter(type -> !type.isTracked() || family.accepts(type)).orElse(family);
    }

    /** Here a generic type stands for its family, and not for a pin that may take any type. */
    private static Optional<DataType> holding(DataType one, DataType other) {
        return one.isTracked() && other.isTracked()
                ? Stream.of(one, other)
                        .filter(type -> type.accepts(one) && type.accepts(other))
                        .findFirst()
                : one.commonWith(other);
    }
}
