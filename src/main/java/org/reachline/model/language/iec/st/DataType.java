package org.reachline.model.language.iec.st;

import java.util.Optional;

/**
 * A type of IEC 61131-3. Only BOOL, the integers, the bit strings and TIME are tracked. TIME counts milliseconds.
 *
 * @param bits 0 if its values are not tracked
 */
public record DataType(String name, int bits, boolean signed) {
    public static final DataType BOOL = new DataType("BOOL", 1, false);
    public static final DataType TIME = new DataType("TIME", 64, true);

    public static final DataType ANY = new DataType("ANY", 64, true);
    public static final DataType ANY_INT = new DataType("ANY_INT", 64, true);
    static final DataType ANY_NUM = new DataType("ANY_NUM", 64, true);
    static final DataType ANY_BIT = new DataType("ANY_BIT", 64, true);
    static final DataType ANY_DATE = new DataType("ANY_DATE", 64, true);

    /** FORTE counts nanoseconds in 64 bits. */
    private static final long MOST_MILLIS = Long.MAX_VALUE / 1_000_000;

    /** Takes a name in any case. One with a package is a user's type. */
    public static DataType named(String written) {
        String name = StLexer.upper(written.strip());
        return switch (name) {
            case "BOOL" -> BOOL;
            case "TIME", "LTIME" -> TIME;
            case "SINT" -> new DataType(name, 8, true);
            case "INT" -> new DataType(name, 16, true);
            case "DINT" -> new DataType(name, 32, true);
            case "LINT" -> new DataType(name, 64, true);
            case "USINT", "BYTE" -> new DataType(name, 8, false);
            case "UINT", "WORD" -> new DataType(name, 16, false);
            case "UDINT", "DWORD" -> new DataType(name, 32, false);
            case "ULINT", "LWORD" -> new DataType(name, 64, false);
            default -> isGeneric(name) ? new DataType(name, 64, true) : new DataType(name, 0, false);
        };
    }

    static DataType unsigned(int bits) {
        return named(bits <= 8 ? "USINT" : bits <= 16 ? "UINT" : bits <= 32 ? "UDINT" : "ULINT");
    }

    static DataType bitString(int bits) {
        return named(bits <= 8 ? "BYTE" : bits <= 16 ? "WORD" : bits <= 32 ? "DWORD" : "LWORD");
    }

    /** Returns the generic type right above an elementary or generic one, or the empty text. */
    private static String familyOf(String name) {
        return switch (name) {
            case "SINT", "INT", "DINT", "LINT" -> "ANY_SIGNED";
            case "USINT", "UINT", "UDINT", "ULINT" -> "ANY_UNSIGNED";
            case "BOOL", "BYTE", "WORD", "DWORD", "LWORD" -> "ANY_BIT";
            case "REAL", "LREAL" -> "ANY_REAL";
            case "TIME" -> "ANY_DURATION";
            case "STRING", "WSTRING" -> "ANY_STRING";
            case "CHAR", "WCHAR" -> "ANY_CHAR";
            case "DATE", "LDATE", "DT", "LDT", "TOD", "LTOD" -> "ANY_DATE";
            case "DATE_AND_TIME", "LDATE_AND_TIME", "TIME_OF_DAY", "LTIME_OF_DAY" -> "ANY_DATE";
            case "ANY_SIGNED", "ANY_UNSIGNED" -> "ANY_INT";
            case "ANY_INT", "ANY_REAL" -> "ANY_NUM";
            case "ANY_NUM", "ANY_DURATION" -> "ANY_MAGNITUDE";
            case "ANY_STRING", "ANY_CHAR", "ANY_SCHARS", "ANY_WCHARS" -> "ANY_CHARS";
            case "ANY_MAGNITUDE", "ANY_BIT", "ANY_CHARS", "ANY_DATE" -> "ANY_ELEMENTARY";
            case "ANY_ELEMENTARY", "ANY_DERIVED", "ANY_STRUCT" -> "ANY";
            default -> "";
        };
    }

    /** Whether 4diac lets a value of some type be assigned or wired to this one, which it does if nothing can be lost. */
    public boolean accepts(DataType source) {
        if (equals(source) || equals(ANY)) {
            return true;
        }
        if (isGeneric()) {
            String family = familyOf(source.name);
            return switch (name) {
                case "ANY_STRUCT", "ANY_DERIVED" -> source.isOpaque();
                case "ANY_SCHARS" -> named("STRING").accepts(source);
                case "ANY_WCHARS" -> named("WSTRING").accepts(source);
                default -> !family.isEmpty() && accepts(named(family));
            };
        }
        if (source.isInteger() && (isInteger() || isReal())) {
            int room = isInteger() ? bits : name.equals("REAL") ? 32 : 64;
            return room > source.bits && (signed || isReal() || !source.signed);
        }
        return switch (name) {
            case "STRING", "WSTRING" -> source.name.equals(name.replace("STRING", "CHAR"));
            case "LREAL", "LDATE", "LDT", "LTOD", "LDATE_AND_TIME", "LTIME_OF_DAY" -> name.equals("L" + source.name);
            default -> isBitString() && source.isBitString() && bits > source.bits;
        };
    }

    /** Whether it belongs to a family, or nothing is known of it. */
    boolean mayBeIn(DataType family) {
        return family.accepts(this) || isGeneric() || isOpaque();
    }

    /**
     * Returns the type in which this and another are combined, which is the one that accepts both. One that is not tracked or is
     * still generic goes with any.
     */
    Optional<DataType> commonWith(DataType other) {
        if (!isTracked() || !other.isTracked()) {
            return Optional.of(isTracked() || other.isOpaque() ? other : this);
        }
        if (isGeneric() || other.isGeneric()) {
            DataType known = isGeneric() ? other : this;
            return Optional.of(known.isBool() || known.equals(TIME) ? known : isGeneric() ? this : other);
        }
        return accepts(other) ? Optional.of(this) : Optional.of(other).filter(type -> type.accepts(this));
    }

    boolean isInteger() {
        return familyOf(name).endsWith("SIGNED");
    }

    boolean isBitString() {
        return familyOf(name).equals("ANY_BIT");
    }

    boolean isReal() {
        return familyOf(name).equals("ANY_REAL");
    }

    /** Whether it may stand for any type, as a structure does for its members. */
    boolean isOpaque() {
        return !isTracked() && familyOf(name).isEmpty();
    }

    /** For an integer. Its complement wraps around to the greatest value. */
    long least() {
        return signed ? -1L << (bits - 1) : 0;
    }

    public boolean isTracked() {
        return bits > 0;
    }

    public boolean isBool() {
        return bits == 1;
    }

    /** Whether it stands for any of several types. */
    public boolean isGeneric() {
        return isGeneric(name);
    }

    private static boolean isGeneric(String name) {
        return name.equals("ANY") || (name.startsWith("ANY_") && !familyOf(name).isEmpty());
    }

    /** Returns a number as a variable of this type holds it: an integer wraps around. */
    public StValue fit(long number) {
        if (!isTracked()) {
            return untracked();
        }
        if (isBool()) {
            return StValue.of(number != 0);
        }
        if (equals(TIME) && (number > MOST_MILLIS || number < -MOST_MILLIS)) {
            return new StValue.Untracked("a time of more than 292 years");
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
