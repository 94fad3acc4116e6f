/** States packed as tuples of component-state numbers, with successors looked up in the components' spaces. */
package org.reachline.states.encoding.part;
