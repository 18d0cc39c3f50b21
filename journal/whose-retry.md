# Whose retry a repeated key is

2027-01-09. In force.

## The problem

D11 once gave the first answer to any equal request under a used key. [Known14](bugs/bug-known14-anothers-idempotency-key.md) showed that this loses another program's write. Since its fix, a retry under a token of another name gets 422 with `in_doubt`, which is weaker.

## Both cannot hold

Take two histories. In each, an increment is made under the key `job-1` with token A, and the same bytes then arrive with token B.

1. One program sent both, and its token changed in between. The old D11 demands 200, and a count of 1.
2. Two programs sent one each. B1 forbids 200 with a count of 1.

The member has the same state and the same input in both, so no rule satisfies both. The one answer that is true in both writes nothing, and says that it is in doubt.

The same holds when A and B share a name ([Merge2](bugs/bug-merge2-nameless-tokens.md)), and when they are one token. So some scope must be chosen, within which an equal key *means* a retry.

| scope of a key | a true retry that is refused | another program's write that is lost |
|---|---|---|
| the member, as in 2.0 | none | under any token |
| **the token's name** | after a change of name | only under the same name |
| the token | after every renewal, which sign-on does often | only under the same token |

`Idempotency-First-Attempt` does not separate the histories: the first program may send it in both, and the second need not.
