package org.reachline.model.language.syntax;

import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;

/** A name, and where it is written. */
public record Name(String text, Location location) {
    /** So many characters of a name count as one further token against {@link Limit#EXPANSION}. */
    static final int CHARACTERS_PER_TOKEN = 100;

    /** Returns it with a location that tells the values of the loop variables. */
    public Name in(Scope scope) {
        Location located = scope.locate(location);
        return located.indices() == null ? this : new Name(text, located);
    }

    /** Returns the name of one element of this array, such as {@code oven[2]}. */
    public Name element(List<Index> indices, Scope scope) {
        String element = indices.stream().map(Index::text).collect(Collectors.joining(",", text + "[", "]"));
        Limit.NAME_LENGTH.check(element.length(), scope.locate(location));
        scope.spend(element.length() / CHARACTERS_PER_TOKEN, location);
        return new Name(element, scope.locate(location));
    }

    /** Returns its text without any indices. */
    public String array() {
        int bracket = text.indexOf('[');
        return bracket < 0 ? text : text.substring(0, bracket);
    }

    public ModelException error(String cause) {
        return new ModelException(location, cause);
    }

    /** Returns the error for a name that is none of the candidates, with the nearest as a suggestion. */
    public ModelException unknown(String kind, Collection<String> candidates) {
        return error("unknown " + kind + " " + this + Spelling.suggestion(text, candidates));
    }

    public ModelException repeats(Name first) {
        return error(this + " is repeated; it first stands at " + first.location);
    }

    @Override
    public String toString() {
        return "'" + text + "'";
    }
}
