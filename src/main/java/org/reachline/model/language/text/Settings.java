package org.reachline.model.language.text;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.reachline.model.Rules;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Name;

/** The {@code initial}, {@code firing} and {@code timing} lines of all files. */
final class Settings {
    private final Namespace<Name> values = new Namespace<>("setting");

    void declare(Declaration.Setting setting) {
        values.declare(setting.keyword(), setting.value());
    }

    Rules rules() {
        return new Rules(choice("firing", Rules.DEFAULT.firing()), choice("timing", Rules.DEFAULT.timing()));
    }

    /** Returns the index of the initial configuration; there must be at least one to choose from. */
    int initial(Namespace<MemberBlock> configurations) {
        Optional<Name> named = values.find("initial");
        if (named.isEmpty() && configurations.size() > 1) {
            throw configurations
                    .values()
                    .get(1)
                    .name
                    .error("there are several configurations, so name the first one, as in 'initial "
                            + configurations.values().getFirst().name.text() + "'");
        }
        return named.map(configurations::indexOf).orElse(0);
    }

    private <E extends Enum<E>> E choice(String keyword, E standard) {
        Map<String, E> choices = new LinkedHashMap<>();
        for (E choice : standard.getDeclaringClass().getEnumConstants()) {
            choices.put(choice.name().toLowerCase(Locale.ROOT), choice);
        }
        Optional<Name> written = values.find(keyword);
        return written.map(name -> Optional.ofNullable(choices.get(name.text()))
                        .orElseThrow(() -> name.error("'%s' is followed by '%s', not %s%s"
                                .formatted(
                                        keyword,
                                        String.join("' or '", choices.keySet()),
                                        name,
                                        Spelling.suggestion(name.text(), choices.keySet())))))
                .orElse(standard);
    }
}
