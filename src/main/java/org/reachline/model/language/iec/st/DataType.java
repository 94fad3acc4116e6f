package org.reachline.model.language.iec.st;

/**
 * A type of IEC 61131-3. Only BOOL, the integers, the bit strings and TIME are tracked. TIME counts milliseconds.
 *
 * @param bits 0 if its values are not tracked
 */
public record DataType(String name, int bits, boolean signed) {
    public static final DataType BOOL = new DataType("BOOL", 1, false);
    public static final DataType TIME = new DataType("TIME", 64, true);

    /** The type of a number that is written without one. */
    public static final DataType ANY_INT = new DataType("ANY_INT", 64, true);

    /** Takes a name in any case, with or without a package. */
    public static DataType named(String written) {
        String name = StLexer.simpleName(written);
        return switch (name) {
            case "BOOL" -> BOOL;
            case "TIME", "LTIME", "T", "LT" -> TIME;
            case "SINT" -> new DataType(name, 8, true);
            case "INT" -> new DataType(name, 16, true);
            case "DINT" -> new DataType(name, 32, true);
            case "LINT" -> new DataType(name, 64, true);
            case "USINT", "BYTE" -> new DataType(name, 8, false);
            case "UINT", "WORD" -> new DataType(name, 16, false);
            case "UDINT", "DWORD" -> new DataType(name, 32, false);
            case "ULINT", "LWORD" -> new DataType(name, 64, false);
            default -> name.startsWith("ANY") ? new DataType(name, 64, true) : new DataType(name, 0, false);
        };
    }

    public boolean isTracked() {
        return bits > 0;
    }

    public boolean isBool() {
        return bits == 1;
    }

    /** Whether it stands for any of several types. */
    public boolean isGeneric() {
        return name.startsWith("ANY");
    }

    /** Returns a number as a variable of this type holds it: an integer wraps around. */
    public StValue fit(long number) {
        if (!isTracked()) {
            return untracked();
        }
        if (isBool()) {
            return StValue.of(number != 0);
        }
        int unused = Long.SIZE - bits;
        long wrapped = signed ? number << unused >> unused : number << unused >>> unused;
        return !signed && wrapped < 0
                ? new StValue.Untracked("a " + name + " of 2^63 or more")
                : new StValue.Known(wrapped);
    }

    /** Takes a value that has been looked at. */
    public StValue fit(StValue value) {
        return value instanceof StValue.Known(long number) ? fit(number) : isTracked() ? value : untracked();
    }

    public StValue untracked() {
        return new StValue.Untracked("a value of type " + name);
    }

    /** Writes a value as Structured Text would. */
    public String spell(StValue value) {
        if (!(value instanceof StValue.Known(long number))) {
            return "?";
        }
        return isBool() ? (number == 0 ? "FALSE" : "TRUE") : number + (equals(TIME) ? "ms" : "");
    }
}
