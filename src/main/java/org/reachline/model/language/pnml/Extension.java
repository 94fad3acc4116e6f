package org.reachline.model.language.pnml;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * What editors add to place/transition nets in their {@link Setting}s, by the words that they use for it. A setting
 * with none of these words is {@link HarmlessData} or {@link UnreadToolData}.
 */
enum Extension {
    CAPACITY(
            "a capacity",
            "give the place a <capacity>",
            "(place|token|max)?capacit(y|ies)|(upper|token)?(bound|limit)|max(imum)?(tokens?|marking)"),
    MARKING(
            "a marking",
            "give the place one <initialMarking>",
            "(init|initial|num|numberof)?(tokens|marking)|tokencount"),
    WEIGHT("a weight", "give the arc one <inscription>", "(arc)?(weight|multiplicity|cardinality|inscription)"),
    PRIORITY("a priority", "priorities are not supported", "(transition|firing)?(prio|priority|priorities)"),
    READ_ARC("a read arc", "give the arc <type value=\"read\"/>", "(is)?(read(only)?|test|informational|inf)(arcs?)?"),
    INHIBITOR_ARC("an inhibitor arc", "give the arc <type value=\"inhibitor\"/>", "(is)?inhibit[a-z]*"),
    OTHER_ARC(
            "a special arc",
            "only ordinary, inhibitor and read arcs are supported",
            "(is)?(reset|flush|transport|transfer|equal|bidirectional|biflow|double)(arcs?)?"),
    GUARD("a guard", "a place/transition net cannot express it", "guard|(pre|enabling)?condition|enablingfunction"),
    DELAY(
            "a delay",
            Labels.TIMED,
            "(min|max|mean|firing|time|holding)?(delay|duration|interval|time)s?|time(min|max|mean)|[el]ft"
                    + "|(earliest|latest)(firing)?(time)?|deadline|deterministic"),
    COLOURS(
            "token colours",
            Labels.COLOURED,
            "col(ou?r)?sets?|token(colou?r|type|class)(e?s)?|colou?r(domain|class|type)"),
    FLUID("a continuous part", "only whole tokens are supported", "(is)?(continuous|fluid)");

    private static final Predicate<String> SAYS_NO = Pattern.compile(
                    "|0+(\\.0*)?|-1|false|no|none|null|default|dot|inf(inite|inity)?|unbounded|unlimited"
                            + "|\\[\\s*0\\s*[,;]\\s*(inf|w|oo)\\s*[)\\[]")
            .asMatchPredicate();
    private static final Predicate<String> NAMES_A_KIND = Pattern.compile(
                    "(arc|edge|place|transition|distribution|delay)?(type|kind|class)|value|text")
            .asMatchPredicate();
    private static final Predicate<String> COLOUR = Pattern.compile("colou?rs?").asMatchPredicate();
    private static final Predicate<String> ABOUT_TOKENS =
            Pattern.compile("(token|tokens|marking|inscription)/$").asPredicate();
    private static final Predicate<String> PAINT = Pattern.compile(
                    "true|(#|0x)?\\p{XDigit}{3,8}|[-\\d.,; ]+|(rgb|hsl|java\\.awt).*|(light|dark)?[ _]?(black|white|gr[ae]y"
                            + "|red|green|blue|yellow|orange|purple|pink|brown|cyan|magenta|transparent)")
            .asMatchPredicate();

    private final String noun;
    private final String advice;
    private final Pattern words;

    Extension(String noun, String advice, String words) {
        this.noun = noun;
        this.advice = advice;
        this.words = Pattern.compile(words);
    }

    boolean isNamedBy(String key) {
        return words.matcher(key).matches();
    }

    /** Whether a setting of this name has a word as its value, as in {@code type="inhibitor"}. */
    static boolean namesAKind(String key) {
        return NAMES_A_KIND.test(key);
    }

    static boolean namesAKindOfArc(String key) {
        return READ_ARC.isNamedBy(key) || INHIBITOR_ARC.isNamedBy(key) || OTHER_ARC.isNamedBy(key);
    }

    /** Returns those of the settings that put this extension to use. */
    List<Setting> usesIn(List<Setting> settings) {
        return settings.stream().filter(this::isUsedBy).toList();
    }

    /** Refuses the element if one of its settings uses one of the extensions. */
    static void refuse(Element owner, List<Setting> settings, Extension... extensions) {
        for (Extension extension : extensions) {
            extension.refuseUnless(owner, settings, _ -> false);
        }
    }

    /**
     * Refuses all extensions in tool data but those that the owner judges itself. Data in one place may speak of a node
     * in another, with which it cannot be compared.
     */
    static void refuseInToolData(Element owner, List<Setting> settings, Extension... judged) {
        if (settings.stream().allMatch(setting -> setting.tool().isEmpty())) {
            return;
        }
        for (Extension extension : Sets.complementOf(List.of(judged), Extension.class)) {
            extension.refuseUnless(owner, settings, use -> use.tool().isEmpty() || extension.isHarmlessElsewhere(use));
        }
    }

    /**
     * A transition's weight is its chance in a stochastic net, and what is read-only but no arc is locked. A word that
     * is only a value in a node's data, such as the activity "transfer", is no setting.
     */
    private boolean isHarmlessElsewhere(Setting use) {
        if (this != INHIBITOR_ARC && NAMES_A_KIND.test(use.key()) && !isNamedBy(use.key()) && use.isAboutNode()) {
            return true;
        }
        return switch (this) {
            case WEIGHT ->
                use.value().matches("1(\\.0*)?")
                        || (use.key().equals("weight") && use.path().contains("transition") && use.isAboutNode());
            case READ_ARC -> use.key().equals("readonly") && !use.isAboutArc();
            default -> false;
        };
    }

    void refuseUnless(Element owner, List<Setting> settings, Predicate<Setting> harmless) {
        for (Setting use : settings) {
            if (isUsedBy(use) && !harmless.test(use)) {
                String where = switch (use.tool()) {
                    case "" -> "an attribute";
                    case Labels.COSMETIC_DATA -> Labels.COSMETIC_DATA;
                    default -> "tool data";
                };
                throw owner.error("%s has %s in %s ('%s'): %s".formatted(owner, noun, where, use.key(), advice));
            }
        }
    }

    private boolean isUsedBy(Setting setting) {
        boolean named = isNamedBy(setting.key());
        boolean used = switch (this) {
            // WoPeD's time is the mean of a random service time, and so a rate.
            case DELAY -> named && !setting.tool().equals("WoPeD");
            case GUARD -> named && !setting.value().equals("true");
            case COLOURS -> named || isColourOfTokens(setting);
            case MARKING -> named && !setting.value().equals("true");
            case WEIGHT -> named && !setting.value().matches("true|bold|normal");
            default -> named;
        };
        boolean isKind = NAMES_A_KIND.test(setting.key()) && isNamedBy(Setting.key(setting.value()));
        return (used || isKind) && !SAYS_NO.test(setting.value());
    }

    /** A colour is paint if it looks like paint, unless it is that of a token, a marking or an inscription. */
    private static boolean isColourOfTokens(Setting setting) {
        return COLOUR.test(setting.key())
                && !setting.value().equals("black")
                && (ABOUT_TOKENS.test(setting.path()) || !PAINT.test(setting.value()));
    }
}
