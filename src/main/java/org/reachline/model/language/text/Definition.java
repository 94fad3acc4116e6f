package org.reachline.model.language.text;

import com.google.common.collect.Table;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A module, a configuration, or all that stands outside them, as statements in a normal form.
 *
 * @param localNames its parameters, places and transitions, in the order of the text. Their spelling means nothing.
 * @param statements takes new spellings of local names, by module and old name, and gives the rest of each statement by its start
 * @param forReaders gives the same statements, but with times in place of numbers of units
 */
public record Definition(
        List<String> localNames,
        Function<Table<String, String, String>, Map<String, String>> statements,
        Function<Table<String, String, String>, Map<String, String>> forReaders) {
    /** Stands for one that a model does not have. */
    public static final Definition ABSENT = new Definition(List.of(), _ -> Map.of());

    /** For one that has no times. */
    Definition(List<String> localNames, Function<Table<String, String, String>, Map<String, String>> statements) {
        this(localNames, statements, statements);
    }
}
