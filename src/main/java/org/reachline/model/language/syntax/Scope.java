package org.reachline.model.language.syntax;

import java.util.List;
import java.util.Optional;
import org.reachline.model.Location;

/** What the names in a {@link Template} stand for where it is written out. Each method may throw {@link ModelException}. */
public interface Scope {
    /** Returns a location that also tells the values of the loop variables. */
    Location locate(Location written);

    /** Returns this scope with a further loop variable, which hides any other of its name. */
    Scope with(String variable, Index value);

    Optional<Index> variable(String name);

    /** Works out a number, or finds the value of an enumeration that it names. */
    Index index(Operand number);

    int number(Operand number);

    Numeral.Dimension dimension(Operand number);

    /** Returns the numbers from one to another. */
    List<Index> range(Operand first, Operand last, Location dots);

    /** Tells that a formula has read a name as a loop variable, which is a mistake if a place has that name too. */
    void noteVariableInFormula(Name variable);

    /** Tells of a part of a formula that an empty loop has taken with it. */
    void noteDropped(LooseTail part);

    /** Returns the values of an enumeration, a named range or a mode, if the name is one. */
    Optional<List<Index>> valuesOf(Name type);

    /** Returns a time such as {@code 350ms} in the model's unit. */
    Numeral time(String text, Location location);

    /** Returns the formula of a named condition, if the name is one. The depth is the nesting of the formula that uses it. */
    Optional<Expression> condition(Name name, int depth);

    /** Returns the name under which a module is written out for some arguments. */
    Name module(Name module, List<Operand> arguments);

    /** Returns the configurations that have a mode's value. Any other name stands for itself. */
    List<Name> configurations(Name name);

    /** Joins the last names of a path into one, if that is the name of a member of an imported function block. */
    Reference member(Reference path);

    /** Charges so many words and signs to {@link Limit#EXPANSION}. */
    void spend(long tokens, Location location);
}
