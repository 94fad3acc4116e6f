package org.reachline.catalog.protocol;

/**
 * How far the catalog had come when a node learnt that it is no longer a member. Whoever has not come as far still
 * takes the node for a member, and must not get its vote.
 */
public record Departure(long generation, Position log) {
    /** Returns the departure of a node whose copy a recovery has superseded. */
    public static Departure supersededBy(Group successors) {
        return new Departure(successors.generation(), Position.NONE);
    }

    public boolean isKnownTo(MemberStanding member) {
        long itsGeneration = member.group().generation();
        return Generations.isLater(itsGeneration, generation)
                || (itsGeneration == generation && member.last().compareTo(log) >= 0);
    }
}
