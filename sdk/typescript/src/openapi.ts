// Made from a gateway's /openapi.json by `npm run generate`. Do not edit.

export interface paths {
    "/v1/accounts/{address}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A balance and nonce. An unknown account has zeros. */
        get: operations["getAccount"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{address}/opening": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The balance that the genesis gave an account, with a proof. */
        get: operations["getOpening"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{address}/payable": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Whether an account is open, and whether it is frozen: all that a payer needs to know. */
        get: operations["getPayable"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{address}/receipts": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The receipts of an account's transfers, thousands at a time, from a place in the chain on. */
        get: operations["listReceipts"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{address}/refs/{ref}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The receipt of the transfer that paid or closed one of an account's refs. */
        get: operations["getRef"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/accounts/{address}/transfers": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** What an account sent and received. */
        get: operations["getHistory"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/base": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Recent base blocks, with their forks. */
        get: operations["getBase"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/blocks": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Recent blocks, without their transfers. */
        get: operations["listBlocks"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/blocks/{height}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A block. */
        get: operations["getBlock"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/blocks/{height}/path": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The proof that a later block descends from this one. */
        get: operations["getBlockPath"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/blocks/{height}/settlement": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The proof that a block is anchored or final, even if it has no transfer. */
        get: operations["getBlockSettlement"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/blocks/{height}/transfers": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A page of a block's transfers, with their fields. */
        get: operations["listBlockTransfers"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/currencies": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Each currency, and how much of it is in circulation. */
        get: operations["getCurrencies"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/events": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Server-sent events.
         * @description For each block, in order: a tenure event if it starts one, a transfer event for each transfer of the given accounts, and then the block event. Between blocks come reorg, anchor and final events. A stream opens with the present anchor and final events, so one of those may repeat.
         *
         *     Sending the last id as Last-Event-ID, to any gateway, resumes with no transfer missed or repeated, and never from an older state. Sending an id as Quillway-Seen keeps any other request from being answered from a state older than its event.
         */
        get: operations["streamEvents"];
        put?: never;
        /** The same stream, for more accounts than a proxy takes in a URL. */
        post: operations["streamEventsOfMany"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/evidence": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Proofs of lying. */
        get: operations["listEvidence"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/genesis": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The genesis file. Compare its chain id with one that you trust. */
        get: operations["getGenesis"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/hand-offs": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Whose turns have failed in the last hour, and whose complaints ended them. */
        get: operations["listHandOffs"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/lineage": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The next changes of signers, for a client that has missed more than one proof can carry. */
        get: operations["getLineage"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/present": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A proof of which block is the newest, which rests on no clock. */
        get: operations["getPresent"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/settings": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The network's settings, and the switches that lead to them from the genesis. */
        get: operations["getSettings"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/signers": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A signer set, and the switches that lead to it from the genesis. */
        get: operations["getSigners"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/signers/switch": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Offer an approved change of the signers or the settings. */
        post: operations["offerSwitch"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/status": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The tip, what is anchored and final, and any alarm. */
        get: operations["getStatus"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/tenures": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The turns that made blocks. */
        get: operations["listTenures"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/transfers": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Submit a transfer. Sending it again, anywhere, is always safe. */
        post: operations["submit"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/transfers/batch": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Submit up to 8,192 transfers. */
        post: operations["submitBatch"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/transfers/{id}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A transfer and its status. */
        get: operations["getTransfer"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/transfers/{id}/receipt": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A proof of a transfer that can be checked offline. */
        get: operations["getReceipt"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
}
export type webhooks = Record<string, never>;
export interface components {
    schemas: {
        Account: {
            /** @description An amount, in decimal. It leaves out pending transfers. */
            balance: string;
            /**
             * Format: int32
             * @description The number of the balance's currency. From rule version 2 the address fixes it.
             */
            currency: number;
            /**
             * Format: int64
             * @description Of a pocket: the last height at which its takers can send.
             */
            deadline?: number;
            /** @description It has made a transfer with a ref, so its owner can send none with a tag. */
            fenced?: boolean;
            /** @description Its owner cannot send, and its currency's seizer can. It can still be paid. */
            frozen: boolean;
            /**
             * Format: int64
             * @description The block after which this was so.
             */
            height: number;
            /**
             * Format: int64
             * @description The next to confirm.
             */
            nonce: number;
            /** @description An opener has opened it, and it has never had money. */
            opened?: boolean;
            /** @description With proof=true, for an account that exists: the binary balance proof, in hex. */
            proof?: string;
            /** @description Its keys have changed, so its transfers must name their generation. */
            rekeyed?: boolean;
            /** @description With known_settings, if the proof's header names other settings for the next block: those, in hex. */
            settings?: string;
        } & {
            [key: string]: unknown;
        };
        Alarm: {
            /** @description What is wrong, for people. */
            detail: string;
            /** @description A short name, as in the metrics. */
            kind: string;
        } & {
            [key: string]: unknown;
        };
        Anchor: {
            /** @description The base block that holds it. */
            base: components["schemas"]["BaseTip"];
            /**
             * Format: int64
             * @description 1 while its base block is the tip. At 6 it is final.
             */
            depth: number;
            /** @description Of the block at that height. */
            hash: string;
            /**
             * Format: int64
             * @description It covers all blocks up to this one.
             */
            height: number;
        } & {
            [key: string]: unknown;
        };
        Base: {
            /** @description Recent base blocks of every fork that this gateway saw, lowest first. */
            blocks: components["schemas"]["BaseBlock"][];
            /** @description Of the heaviest fork. */
            tip: components["schemas"]["BaseTip"];
        } & {
            [key: string]: unknown;
        };
        BaseBlock: {
            /** @description As posted, valid or not. */
            anchors: components["schemas"]["Anchor"][];
            /** @description The bids that it holds, largest first; at most 100. */
            commitments: components["schemas"]["Commitment"][];
            /** @description Of its header. */
            hash: string;
            /** @description Raw. */
            header: string;
            /**
             * Format: int64
             * @description On the base chain.
             */
            height: number;
            /** @description It is not on the heaviest fork. */
            orphaned: boolean;
            /** @description The hash of the base block before it. */
            parent: string;
            /** @description The producers' keys, the winner first. */
            ranking: string[];
            /**
             * Format: int64
             * @description In Unix milliseconds.
             */
            time_ms: number;
            /** @description Cumulative, in hex. */
            work: string;
        } & {
            [key: string]: unknown;
        };
        BaseTip: {
            /** @description Of the base block. */
            hash: string;
            /**
             * Format: int64
             * @description On the base chain.
             */
            height: number;
        } & {
            [key: string]: unknown;
        };
        BatchReply: {
            /** @description With proof=true: the binary bundle of the confirmed transfers' receipts, in hex. Fetch any that it leaves out. */
            bundle?: string;
            /** @description In the order of the request. */
            results: components["schemas"]["Result"][];
        } & {
            [key: string]: unknown;
        };
        BatchRequest: {
            /** @description Signed transfers, in hex. */
            transfers: string[];
        };
        Block: {
            /** @description The first anchor that covers it. */
            anchor?: components["schemas"]["Anchor"];
            /** @description Empty for block 0, which is the genesis. */
            certificate: components["schemas"]["Certificate"];
            /**
             * Format: int64
             * @description Of the first anchor that covers it; 0 if there is none.
             */
            depth: number;
            /** @description Of its header. */
            hash: string;
            /** @description Raw. */
            header: string;
            /**
             * Format: int64
             * @description Block 0 is the genesis.
             */
            height: number;
            /** @description The hash of the block before it. */
            parent: string;
            /** @description The key of the producer that made it. */
            producer: string;
            /** @description With proof=true: a proof of the header. */
            proof?: string;
            /** @description Raw: the header, any mandate or switch, and the certificate. */
            signed: string;
            /** @description The hash of all accounts after it. Balance proofs lead to it. */
            state_root: string;
            /**
             * @description That of every transfer in it.
             * @enum {string}
             */
            status: "confirmed" | "anchored" | "final";
            /**
             * Format: int64
             * @description In Unix milliseconds.
             */
            time_ms: number;
            /**
             * Format: int32
             * @description How many transfers it holds.
             */
            transfer_count: number;
            /** @description With transfers=true: raw. */
            transfers?: string[];
            /** @description The turn in which it was made. */
            turn: components["schemas"]["Turn"];
        } & {
            [key: string]: unknown;
        };
        BlockPath: {
            /** @description The hashes that lead from the block's own to the history root in the later block's header, the lowest first. */
            path: string[];
        } & {
            [key: string]: unknown;
        };
        BlockSettlement: {
            /** @description Raw, as in a receipt: the path to the block's anchor, and the base headers that bury it. Absent until the block is anchored. */
            settlement?: string;
        } & {
            [key: string]: unknown;
        };
        BlockTransfers: {
            /**
             * Format: int32
             * @description Of the whole block.
             */
            transfer_count: number;
            /** @description In the block's order. */
            transfers: components["schemas"]["Transfer"][];
        } & {
            [key: string]: unknown;
        };
        Blocks: {
            /** @description Newest first. */
            blocks: components["schemas"]["Block"][];
        } & {
            [key: string]: unknown;
        };
        Bundle: {
            /** @description The binary bundle of receipts, in hex, in the chain's order. It may hold none. */
            bundle: string;
            /** @description There may be more already. Otherwise ask again after a part of the block interval. */
            more: boolean;
            /**
             * Format: int64
             * @description Send it as from_height to go on. That nothing before it was left out is only this gateway's word.
             */
            next_height: number;
            /**
             * Format: int32
             * @description Send it as from_index.
             */
            next_index: number;
        } & {
            [key: string]: unknown;
        };
        Certificate: {
            /** @description The sum of those signers' BLS signatures. */
            signature: string;
            /** @description Indexes into the signer set. */
            signers: number[];
        } & {
            [key: string]: unknown;
        };
        Circulation: {
            /** @description An amount, in decimal. The supply, less unissued and fees. */
            circulating: string;
            /** @description An amount, in decimal. What the network's account holds. */
            fees: string;
            /**
             * Format: int32
             * @description The settings give its code, decimals and roles.
             */
            number: number;
            /** @description An amount, in decimal. The sum of all balances. */
            supply: string;
            /** @description An amount, in decimal. What the issuer holds. */
            unissued: string;
        } & {
            [key: string]: unknown;
        };
        Commitment: {
            /** @description An amount, in decimal. What it burnt, in the base chain's coin. */
            burn: string;
            /** @description It was meant for an earlier base block, so it cannot win. */
            late: boolean;
            /** @description The bidder's key. */
            producer: string;
        } & {
            [key: string]: unknown;
        };
        Currencies: {
            /** @description In the order of their numbers. */
            currencies: components["schemas"]["Circulation"][];
            /**
             * Format: int64
             * @description The block after which all of this was so.
             */
            height: number;
        } & {
            [key: string]: unknown;
        };
        Currency: {
            /** @description A new account is born frozen, and cannot send until it is admitted. */
            closed: boolean;
            /** @description Such as USD. Currency 0 may have none yet. */
            code: string;
            /**
             * Format: int32
             * @description With 2, an amount of 1250 is shown as 12.50.
             */
            decimals: number;
            /** @description The account that may freeze and unfreeze others, in hex. */
            freezer?: string;
            /** @description The freezer in bech32m. */
            freezer_address?: string;
            /** @description The account that holds what is not issued, in hex. */
            issuer?: string;
            /** @description The issuer in bech32m. */
            issuer_address?: string;
            /** @description An amount, in decimal. The least fee of a transfer. */
            min_fee: string;
            /** @description It receives the fees, and nobody can spend from it. In hex. */
            network_account: string;
            /**
             * Format: int32
             * @description By which accounts and transfers name it.
             */
            number: number;
            /** @description If there are any, these accounts alone can open an account or a pocket, or send a change of keys. In hex. */
            openers?: string[];
            /** @description An amount, in decimal. What a new account must receive, and a sender keep. */
            reserve: string;
            /** @description The address, in hex, of the policy that may seize from frozen accounts. By default the issuer's. */
            seizer?: string;
            /** @description The seizer in bech32m. */
            seizer_address?: string;
            /** @description An amount, in decimal. The sum of all balances, issued or not. It never falls. */
            supply: string;
        } & {
            [key: string]: unknown;
        };
        EventsRequest: {
            /** @description The addresses whose transfers to send. */
            accounts: string[];
        };
        Evidence: {
            /** @description The keys of those who signed both, or who signed the mandate. */
            convicted: string[];
            /** @description The two things that were signed. Of a mandate: its ranking and, while this gateway has the base block, the true one. */
            hashes: string[];
            /**
             * Format: int64
             * @description Of the block that was lied about, if there is one.
             */
            height: number;
            /**
             * @description The statement that was signed twice; rival for a certified block of another chain; or mandate for one whose ranking contradicts its base block.
             * @enum {string}
             */
            kind: "propose" | "pledge" | "lock" | "sign" | "rival" | "mandate";
            /** @description The proof itself. */
            raw: string;
            /** @description Of the lie, if its statement names one. */
            turn: components["schemas"]["Turn"];
            /**
             * @description Of a rival.
             * @enum {string}
             */
            verdict?: "contradicts_final" | "forks_above_final" | "untraced";
        } & {
            [key: string]: unknown;
        };
        EvidenceList: {
            /** @description Empty while nobody is known to have lied. */
            evidence: components["schemas"]["Evidence"][];
        } & {
            [key: string]: unknown;
        };
        FailingMember: {
            /** @description Its node key. */
            key: string;
            /** @description A producer that fails more than all others together, or a gateway that alone complained of several producers. */
            suspect: boolean;
            /**
             * Format: int64
             * @description How many it lost, or complained of.
             */
            turns: number;
        } & {
            [key: string]: unknown;
        };
        HandOff: {
            /** @description The producer had gone silent or been passed over in the last 30 s already, so this counts as the same failure. */
            again?: boolean;
            /** @description How it failed, or unseen. */
            cause: string;
            /** @description The keys of the gateways that complained. */
            gateways: string[];
            /** @description If this gateway had just lacked a quorum, the names of the signers that it did not hear. The producer may then be blameless. */
            missing_signers?: string[];
            /** @description The key of the producer that failed. */
            producer: string;
            /**
             * Format: int64
             * @description When this gateway saw it.
             */
            time_ms: number;
            /** @description The turn that it opened. */
            turn: components["schemas"]["Turn"];
            /** @description Too few signers have named the producer. If this gateway was away, another may have failed. */
            unconfirmed?: boolean;
        } & {
            [key: string]: unknown;
        };
        HandOffs: {
            /** @description Those whose complaints ended turns, the worst first. */
            gateways: components["schemas"]["FailingMember"][];
            /** @description Newest first, and at most 256. */
            hand_offs: components["schemas"]["HandOff"][];
            /** @description When this gateway heard no quorum, or did not run. Newest first. */
            interruptions: components["schemas"]["Interruption"][];
            /** @description Those whose turns failed, the worst first. */
            producers: components["schemas"]["FailingMember"][];
            /**
             * Format: int64
             * @description When the record begins: an hour ago, unless this gateway started later or the record is full.
             */
            since_ms: number;
        } & {
            [key: string]: unknown;
        };
        History: {
            /**
             * Format: int64
             * @description The first block of the period that was asked for.
             */
            from_height: number;
            /**
             * Format: int64
             * @description The history is complete up to this block.
             */
            height: number;
            /** @description Send it as cursor, to any gateway, for the next page. Absent at the end. A page may be short or empty before the end. */
            next_cursor?: string;
            /**
             * Format: int64
             * @description Of that block. A period that ends later may yet get more transfers.
             */
            time_ms: number;
            /**
             * Format: int64
             * @description Its last block so far. It is below from_height if the period has none.
             */
            to_height: number;
            /** @description In the order that was asked for. */
            transfers: components["schemas"]["Transfer"][];
        } & {
            [key: string]: unknown;
        };
        Hole: {
            /**
             * Format: int64
             * @description Of the first block that is missing.
             */
            first_height: number;
            /**
             * Format: int64
             * @description Of the last block that is missing.
             */
            last_height: number;
            /** @description Its operator has given them up. Otherwise the gateway may have them soon. */
            lost: boolean;
        } & {
            [key: string]: unknown;
        };
        Interruption: {
            /**
             * Format: int64
             * @description A signer is missed only after 4 s, so an outage began that much earlier.
             */
            began_ms: number;
            /**
             * Format: int64
             * @description Absent while it lasts.
             */
            ended_ms?: number;
            /** @description The names of those that it did not hear. Absent for a pause, whose hand-offs it saw late or not at all. */
            missing_signers?: string[];
        } & {
            [key: string]: unknown;
        };
        Lineage: {
            /** @description Raw: a list of switch blocks, oldest first, as at the end of a proof. If there are 32, check them and ask again. */
            switches: string;
        } & {
            [key: string]: unknown;
        };
        Member: {
            /** @description Where peers reach it. */
            address: string;
            /** @description Its ed25519 key, by which peers know it. */
            key: string;
            /** @description For people. */
            name: string;
        } & {
            [key: string]: unknown;
        };
        Opening: {
            /** @description An amount, in decimal. At block 0. */
            balance: string;
            /** @description The binary opening proof, in hex. It leads to the root in the genesis. */
            proof: string;
        } & {
            [key: string]: unknown;
        };
        Payable: {
            /** @description Its owner could not spend a payment. */
            frozen: boolean;
            /**
             * Format: int64
             * @description The block after which this was so.
             */
            height: number;
            /** @description It has been paid before, so a payment need not cover the reserve. */
            open: boolean;
            /** @description It is frozen only because it was born so. */
            unadmitted?: boolean;
        } & {
            [key: string]: unknown;
        };
        Present: {
            /**
             * Format: int64
             * @description No higher block had been confirmed when the request came.
             */
            height: number;
            /** @description The signers' answers to the nonce, and a proof of that block's header, in hex. */
            proof: string;
            /**
             * Format: int64
             * @description The date of that block.
             */
            time_ms: number;
        } & {
            [key: string]: unknown;
        };
        Problem: {
            /**
             * @description What went wrong, for programs.
             * @enum {string}
             */
            code: "malformed" | "bad_signature" | "too_large" | "expired" | "nonce_used" | "ref_used" | "lapsed" | "fenced" | "keys_changed" | "wrong_keys" | "not_found" | "needs_pass" | "not_yours" | "fee_too_low" | "below_reserve" | "insufficient_funds" | "nonce_too_far" | "frozen" | "not_frozen" | "not_allowed" | "fee_too_high" | "not_open" | "pocket_due" | "not_due" | "not_opened" | "overloaded" | "behind" | "catching_up" | "halted" | "unavailable";
            /** @description With retry: this gateway cannot reach the chain, so ask another at once. */
            cut_off?: boolean;
            /** @description What happened and what to do next. */
            detail: string;
            /** @description With unavailable, the blocks that the answer depends on and that this gateway lacks. */
            hole?: components["schemas"]["Hole"];
            /** @description An amount, in decimal. With fee_too_low or fee_too_high, the least fee; with below_reserve, the reserve. */
            needed?: string;
            /** @description Whether the same request may succeed later. */
            retry: boolean;
            /** @description With behind: the gateway takes blocks in late. If no other answers, send Prefer: wait=30, and it holds the read for up to that many seconds. */
            slow?: boolean;
            /**
             * Format: int64
             * @description The HTTP status.
             */
            status: number;
            /** @description The name of the HTTP status. */
            title: string;
            /** @description Always about:blank; code tells problems apart. */
            type: string;
            /** @description With ref_used: the id of the transfer that used the ref, if this gateway knows it. */
            winner?: string;
        } & {
            [key: string]: unknown;
        };
        Receipt: {
            /** @description Of the transfer's block. */
            block_hash: string;
            /**
             * Format: int64
             * @description Of the transfer's block.
             */
            height: number;
            /** @description Of the transfer. */
            id: string;
            /** @description The binary receipt, in hex: the transfer, its Merkle path, the header and the certificate; once anchored, also the path to the anchor and the base headers that bury it. */
            receipt: string;
            /**
             * @description What the receipt proves.
             * @enum {string}
             */
            status: "confirmed" | "anchored" | "final";
            /**
             * Format: int64
             * @description When its block was sealed, in Unix milliseconds.
             */
            time_ms: number;
        } & {
            [key: string]: unknown;
        };
        Reorg: {
            /**
             * Format: int64
             * @description Blocks above it are confirmed again until they get a new anchor.
             */
            anchored_height: number;
            /**
             * Format: int64
             * @description How many base blocks were dropped; 0 if this gateway never saw the fork that lost.
             */
            depth: number;
            /** @description The base tip after it. */
            new: components["schemas"]["BaseTip"];
            /** @description The base tip before the reorg. If depth is 0, only its hash is known. */
            old: components["schemas"]["BaseTip"];
        } & {
            [key: string]: unknown;
        };
        Result: {
            /** @description Of its block, once confirmed. */
            block_hash?: string;
            /** @description In a batch: why it was refused, as in a problem document. */
            code?: string;
            /** @description With code: the same, for people. */
            detail?: string;
            /**
             * Format: int64
             * @description Of its block, once confirmed.
             */
            height?: number;
            /** @description Absent only if the transfer could not be parsed. */
            id?: string;
            /** @description An amount, in decimal. With fee_too_low or fee_too_high, the least fee; with below_reserve, the reserve. */
            needed?: string;
            /**
             * @description Why it was rejected; or, while pending, cut_off if this gateway cannot reach the chain and the same bytes should go to another.
             * @enum {string}
             */
            reason?: "expired" | "nonce_used" | "ref_used" | "lapsed" | "fenced" | "keys_changed" | "wrong_keys" | "cut_off";
            /** @description With proof=true, once a single transfer is confirmed: its binary receipt, in hex. If it is absent, fetch it. */
            receipt?: string;
            /** @description With code: whether the same bytes may succeed later. */
            retry?: boolean;
            /**
             * Format: int64
             * @description Of a confirmed bulk transfer: how many of its rows were not paid. Its receipt says which.
             */
            skipped?: number;
            /**
             * @description Absent if the transfer was refused.
             * @enum {string}
             */
            status?: "pending" | "confirmed" | "anchored" | "final" | "rejected";
            /**
             * Format: int64
             * @description When its block was sealed, in Unix milliseconds, once confirmed.
             */
            time_ms?: number;
            /** @description While pending: block, nonce N (which this gateway lacks), or what nonce N needs: funds, a higher fee, the receiver's reserve, an unfreeze, a freeze, the signers' role, its pocket, an opener, the other leg or a replacement. A transfer with a ref names no nonce, and may also wait for the block that its claim names. */
            waiting_for?: string;
            /** @description With ref_used: the id of the transfer that used the ref, if this gateway knows it. */
            winner?: string;
        } & {
            [key: string]: unknown;
        };
        Settings: {
            /**
             * Format: int64
             * @description The time between blocks.
             */
            block_interval_ms: number;
            /**
             * Format: int64
             * @description From rule version 4: how many keepers are enough. Without it, all are needed.
             */
            copies?: number;
            /** @description In the order of their numbers. There is always a currency 0. */
            currencies: components["schemas"]["Currency"][];
            /** @description On a private network: the keys that may read everything, besides the members'. In hex. */
            followers?: string[];
            /** @description What they must take from each of gateways, in that order. */
            gateway_rates: number[];
            /** @description The gateways that producers must serve first. */
            gateways: components["schemas"]["Member"][];
            /** @description As in the next_settings of the header before height. */
            hash: string;
            /**
             * Format: int64
             * @description They are in force at this height: by default, that of the next block.
             */
            height: number;
            /** @description From rule version 2: the listed gateways that must have archived a block before signers drop it. */
            keepers: components["schemas"]["Member"][];
            /**
             * Format: int64
             * @description Of transfers.
             */
            max_block_bytes: number;
            /** @description An amount, in decimal. The least fee of a transfer in currency 0, in which plain keys pay. */
            min_fee: string;
            /** @description It receives the least fee of each transfer in currency 0, and nobody can spend from it. */
            network_account: string;
            /** @description From rule version 4: accounts and transfers can be read only with a pass. */
            private?: boolean;
            /**
             * Format: int32
             * @description Transfers a second that producers must take from a listed gateway that has no rate of its own.
             */
            promised_rate: number;
            /** @description With proof=true: a proof of the header before height. */
            proof?: string;
            /** @description The bytes that are hashed. */
            raw: string;
            /** @description An amount, in decimal. The least amount that can create an account in currency 0. */
            reserve: string;
            /**
             * Format: int32
             * @description A node that does not know this version of the rules must stop. A wallet that knows version 4 goes on below 50.
             */
            rule_version: number;
            /** @description From rule version 2: the key with which the simulated base chain must sign. */
            simulator_key?: string;
            /**
             * Format: int64
             * @description They have not changed since this height.
             */
            since_height: number;
            /**
             * Format: int64
             * @description How long a block may be overdue before signers replace its producer.
             */
            slack_ms: number;
            /** @description From rule version 4: most keepers' buckets stand in for dead members at a cold start. */
            stand_ins?: boolean;
            /** @description The producers that are ranked without bidding. */
            standing: components["schemas"]["Member"][];
        } & {
            [key: string]: unknown;
        };
        Signer: {
            /** @description Where peers reach it. */
            address: string;
            /**
             * Format: int64
             * @description Its place in the set, by which certificates name it.
             */
            index: number;
            /** @description Its ed25519 key, by which peers know it. */
            key: string;
            /** @description For people. */
            name: string;
            /** @description Proves that it has the vote key's secret. */
            possession: string;
            /** @description Its BLS key, which signs its votes. */
            vote_key: string;
            /**
             * Format: int64
             * @description What its vote counts for.
             */
            weight: number;
        } & {
            [key: string]: unknown;
        };
        Signers: {
            /**
             * Format: int64
             * @description How many switches there have been, of signers or of settings.
             */
            epoch: number;
            /**
             * Format: int64
             * @description How many of those changed the signers.
             */
            generation: number;
            /** @description Of the set, as headers name it. */
            hash: string;
            /** @description In the order of their indexes. */
            signers: components["schemas"]["Signer"][];
            /** @description Every switch so far, of signers or of settings, oldest first. */
            switches: components["schemas"]["Switch"][];
            /**
             * Format: int64
             * @description A quorum is 70% of it.
             */
            total_weight: number;
        } & {
            [key: string]: unknown;
        };
        Status: {
            /** @description Empty while all is well. */
            alarms: components["schemas"]["Alarm"][];
            /**
             * Format: int64
             * @description Blocks up to this one are anchored or final. A reorg of the base chain may lower it.
             */
            anchored_height: number;
            /**
             * Format: int64
             * @description How long the oldest transfer here that could execute has waited. In calm running it stays under the block interval plus three quarters of the slack.
             */
            backlog_ms: number;
            /** @description The tip of the base chain's heaviest fork. */
            base: components["schemas"]["BaseTip"];
            /** @description Others have read more of the base chain, or may have, so more may be anchored and final than this gateway shows. Ask another. */
            base_lags?: boolean;
            /**
             * Format: int64
             * @description The time between blocks, by the settings in force. Signers can change it, so do not take it from the genesis.
             */
            block_interval_ms: number;
            /** @description Names the network. Every signature covers it. */
            chain_id: string;
            /** @description This gateway cannot reach the chain, which may have gone on without it. */
            cut_off: boolean;
            /** @description The routes under /v1/devnet/ exist. */
            devnet: boolean;
            /**
             * Format: int64
             * @description Blocks up to this one are final. It never falls.
             */
            final_height: number;
            /** @description This gateway's key, by which the settings may list it. Nothing proves it. */
            gateway?: string;
            /** @description An alarm has stopped this gateway from showing anything that is not final. */
            halted: boolean;
            /** @description Of that block. */
            hash: string;
            /**
             * Format: int64
             * @description Of the newest confirmed block.
             */
            height: number;
            /** @description The indexes of the signers that have not told this gateway for 4 s that they can vote. Nothing proves it. */
            missing_signers?: number[];
            /**
             * Format: int32
             * @description The last that this gateway's program knows.
             */
            newest_rule_version: number;
            /** @description The key of the producer whose turn it is. */
            producer: string;
            /**
             * Format: int32
             * @description In force for the next block.
             */
            rule_version: number;
            /**
             * Format: int64
             * @description Of the next block: how many switches there have been.
             */
            signer_epoch: number;
            /**
             * Format: int64
             * @description Of the newest block, in Unix milliseconds.
             */
            time_ms: number;
            /** @description The turn that is open. */
            turn: components["schemas"]["Turn"];
            /** @description Of this gateway's program. */
            version: string;
        } & {
            [key: string]: unknown;
        };
        SubmitRequest: {
            /** @description The signed transfer, in hex. */
            transfer: string;
        };
        Switch: {
            /** @description False if it changed only the settings. */
            changes_signers: boolean;
            /**
             * Format: int64
             * @description That begins at the next height.
             */
            epoch: number;
            /**
             * Format: int64
             * @description Of the block that holds it.
             */
            height: number;
            /** @description Raw: the header, the switch with its approval, and the certificate. Empty if known_signers covers it. */
            signed: string;
        } & {
            [key: string]: unknown;
        };
        SwitchReply: {
            /**
             * Format: int64
             * @description The switch is in force once /v1/signers shows this epoch. Until then, sending it again is safe.
             */
            epoch: number;
        } & {
            [key: string]: unknown;
        };
        SwitchRequest: {
            /** @description Raw: the epoch, any new set, and the settings, with the approval of 70% of the old weight. */
            switch: string;
        };
        Tenure: {
            /** @description It is orphaned, and a tenure of the heaviest fork has built on its blocks. */
            adopted: boolean;
            /**
             * Format: int64
             * @description Absent if this gateway does not know the turn's base block.
             */
            base_height?: number;
            /**
             * Format: int64
             * @description How many it made.
             */
            blocks: number;
            /** @description Why the turn began, as its producer claims. Nobody signs this, so blame no one by it. */
            cause: string;
            /**
             * Format: int64
             * @description Of its first block.
             */
            first_height: number;
            /**
             * Format: int64
             * @description Of its last block so far.
             */
            last_height: number;
            /** @description Its base block is not on the heaviest fork. */
            orphaned: boolean;
            /** @description The key of the turn's producer. */
            producer: string;
            /** @description The producers' keys, the winner first. For a hand-off above rung 0, the standing producers'. */
            ranking: string[];
            /** @description The turn itself. */
            turn: components["schemas"]["Turn"];
        } & {
            [key: string]: unknown;
        };
        Tenures: {
            /**
             * Format: int64
             * @description Send it as before for the next page. Absent at the end.
             */
            next_before?: number;
            /** @description Newest first. */
            tenures: components["schemas"]["Tenure"][];
        } & {
            [key: string]: unknown;
        };
        Transfer: {
            /** @description An amount, in decimal. What the receiver gets. */
            amount: string;
            /** @description Of its block, once confirmed. */
            block_hash?: string;
            /** @description It pays nothing and only uses its ref up, so this is no deposit. */
            close?: boolean;
            /**
             * Format: int32
             * @description The number of the currency of the amount and the fee. The settings give its code and decimals.
             */
            currency: number;
            /**
             * Format: int64
             * @description The latest time of a block that may include it, in Unix milliseconds.
             */
            deadline_ms?: number;
            /**
             * Format: int64
             * @description Of the first anchor that covers it; 0 if there is none.
             */
            depth: number;
            /** @description An amount, in decimal. What the sender pays besides the amount. */
            fee: string;
            /** @description The sender's address, in hex. */
            from: string;
            /** @description The sender in bech32m. */
            from_address: string;
            /**
             * Format: int32
             * @description How often the sender's keys had changed when it was signed.
             */
            generation?: number;
            /**
             * Format: int64
             * @description Of its block, once confirmed.
             */
            height?: number;
            /**
             * Format: int32
             * @description How long a hold keeps its pocket open.
             */
            hold_seconds?: number;
            /** @description In a hold, take or exchange: the pocket's home, in hex. */
            home?: string;
            /** @description The SHA-256 of the message that was signed. It is the same whichever keys of a policy signed. */
            id: string;
            /**
             * Format: int32
             * @description Its position in its block, once confirmed.
             */
            index: number;
            /**
             * @description Each moves its amount. A freeze, unfreeze, admit or rekey applies to the receiver.
             * @enum {string}
             */
            kind: "pay" | "freeze" | "unfreeze" | "seize" | "admit" | "hold" | "take" | "return" | "exchange" | "rekey" | "bulk" | "skipped";
            /** @description In hex. */
            memo: string;
            /**
             * Format: int32
             * @description In a rekey: how often the receiver's keys have then changed.
             */
            new_generation?: number;
            /** @description In a rekey that names one: the policy that approves the receiver's later changes, in hex. */
            new_master?: string;
            /** @description In a rekey: the policy that signs the receiver's transfers from the next block on, in hex. */
            new_spender?: string;
            /**
             * Format: int64
             * @description Its place among its sender's transfers, which count from 0 with no gaps. With a ref, it is only the sender's nonce after the block since.
             */
            nonce: number;
            /** @description In a hold, take or exchange: the pocket's payee, in hex. */
            payee?: string;
            /** @description In a hold, take or exchange: the pocket's terms, in hex. */
            pocket?: string;
            /**
             * @description Why it was rejected; or, while pending, cut_off if this gateway cannot reach the chain and the same bytes should go to another.
             * @enum {string}
             */
            reason?: "expired" | "nonce_used" | "ref_used" | "lapsed" | "fenced" | "keys_changed" | "wrong_keys" | "cut_off";
            /** @description In hex: the 16 bytes that the ledger pays at most once for this sender, if it has them. */
            ref?: string;
            /** @description A pocket pays its own home, so this is no deposit. */
            refund?: boolean;
            /** @description It is a row of a bulk transfer, and so has no signature of its own. */
            row?: boolean;
            /**
             * Format: int64
             * @description Of a bulk transfer: how many rows it has. In its block each follows it, as a transfer of its own.
             */
            rows?: number;
            /**
             * Format: int64
             * @description With a ref: the height up to which the sender has proven it unused.
             */
            since?: number;
            /**
             * Format: int64
             * @description Of a confirmed bulk transfer: how many of its rows were not paid. Its receipt says which.
             */
            skipped?: number;
            /**
             * @description Only pending is not saved, and only rejected can never be confirmed.
             * @enum {string}
             */
            status: "pending" | "confirmed" | "anchored" | "final" | "rejected";
            /** @description In hex: the 8 random bytes that tell this payment from an equal one, if it has them. */
            tag?: string;
            /**
             * Format: int64
             * @description When its block was sealed, in Unix milliseconds, once confirmed.
             */
            time_ms?: number;
            /** @description The receiver's address, in hex. */
            to: string;
            /** @description The receiver in bech32m. */
            to_address: string;
            /** @description The signed transfer, in hex. */
            transfer: string;
            /**
             * Format: int64
             * @description The last height that may include it, or 0 for none.
             */
            valid_until: number;
            /** @description While pending: block, nonce N (which this gateway lacks), or what nonce N needs: funds, a higher fee, the receiver's reserve, an unfreeze, a freeze, the signers' role, its pocket, an opener, the other leg or a replacement. A transfer with a ref names no nonce, and may also wait for the block that its claim names. */
            waiting_for?: string;
            /** @description With ref_used: the id of the transfer that used the ref, if this gateway knows it. */
            winner?: string;
        } & {
            [key: string]: unknown;
        };
        Turn: {
            /**
             * Format: int32
             * @description 0 for the winner, and more for a hand-off.
             */
            attempt: number;
            /** @description Hash of the base block. A hand-off above rung 0 has none, so this and work are all zeros. */
            base: string;
            /**
             * Format: int32
             * @description How many hand-offs there have been under rule version 2.
             */
            rung: number;
            /** @description Cumulative work of the base block, in hex. */
            work: string;
        } & {
            [key: string]: unknown;
        };
    };
    responses: never;
    parameters: never;
    requestBodies: never;
    headers: never;
    pathItems: never;
}
export type $defs = Record<string, never>;
export interface operations {
    getAccount: {
        parameters: {
            query?: {
                /** @description The id of the changes of signers that you have checked, which the proof then leaves out. An id that this gateway does not know is ignored. */
                known_signers?: string;
                /** @description Add a proof that can be checked offline. */
                proof?: boolean;
                /** @description The hash of the settings that you have. With proof=true, the reply then brings any others that are in force, which saves a wallet a request. */
                known_settings?: string;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
                /** @description On a private network: the terms of a pocket, in hex. With them its home, payee and takers can read it before its first hold too. */
                pocket?: string;
                /** @description On a private network: whose key record this is, as ACCOUNT, or as ACCOUNT.GENERATION.POLICY for that of a spender or master. It is then read with that account's pass. The generation needs no pass, unless it is to be proven. */
                keys_of?: string;
                /** @description With keys_of and no proof: an approval, in hex. The call is refused unless it is the master's, and of the account's next change. */
                approval?: string;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs the account's pass, or a follower's. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path: {
                /** @description Bech32m, or 64 hex digits. */
                address: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Account"];
                    "application/vnd.quillway.attached": string;
                    "application/vnd.quillway.short-proof": string;
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getOpening: {
        parameters: {
            query?: {
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
                /** @description On a private network: the terms of a pocket, in hex. With them its home, payee and takers can read it before its first hold too. */
                pocket?: string;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs the account's pass, or a follower's. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path: {
                /** @description Bech32m, or 64 hex digits. */
                address: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Opening"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getPayable: {
        parameters: {
            query?: {
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
                /** @description On a private network: the terms of a pocket, in hex. With them its home, payee and takers can read it before its first hold too. */
                pocket?: string;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs the pass of any account that has been paid, and for a pocket that of a party, an opener or the freezer. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path: {
                /** @description Bech32m, or 64 hex digits. */
                address: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Payable"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    listReceipts: {
        parameters: {
            query?: {
                /** @description The id of the changes of signers that you have checked, which the proof then leaves out. An id that this gateway does not know is ignored. */
                known_signers?: string;
                /** @description The block to start in. */
                from_height?: number;
                /** @description The position in that block to start at. */
                from_index?: number;
                /** @description Only payments to the account from others. */
                incoming?: boolean;
                /** @description Only transfers from the account, which are those that raise its nonce. */
                sent?: boolean;
                /** @description The most transfers to give. */
                limit?: number;
                /** @description Only blocks that have reached this status. Beyond confirmed, each comes with its anchor. */
                status?: "confirmed" | "anchored" | "final";
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
                /** @description On a private network: the terms of a pocket, in hex. With them its home, payee and takers can read it before its first hold too. */
                pocket?: string;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs the account's pass, or a follower's. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path: {
                /** @description Bech32m, or 64 hex digits. */
                address: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Bundle"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getRef: {
        parameters: {
            query?: {
                /** @description The id of the changes of signers that you have checked, which the proof then leaves out. An id that this gateway does not know is ignored. */
                known_signers?: string;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
                /** @description On a private network: the terms of a pocket, in hex. With them its home, payee and takers can read it before its first hold too. */
                pocket?: string;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs the account's pass, or a follower's. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path: {
                /** @description The sender: bech32m, or 64 hex digits. */
                address: string;
                /** @description In hex: the 16 bytes that the transfer has, and not the name that they were made from. */
                ref: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Receipt"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getHistory: {
        parameters: {
            query?: {
                /** @description Only blocks sealed at or after this time: Unix milliseconds, RFC 3339, or a date in UTC such as 2027-01-31. */
                since?: string;
                /** @description Only blocks sealed before this time. */
                until?: string;
                /** @description Only blocks at or above this height. */
                from_height?: number;
                /** @description Only blocks at or below this height. */
                to_height?: number;
                /** @description Only transfers with exactly this memo, in hex. */
                memo?: string;
                /** @description Which come first. */
                order?: "newest" | "oldest";
                /** @description The next_cursor of the page before. */
                cursor?: string;
                /** @description The most entries to give. */
                limit?: number;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
                /** @description On a private network: the terms of a pocket, in hex. With them its home, payee and takers can read it before its first hold too. */
                pocket?: string;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs the account's pass, or a follower's. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path: {
                /** @description Bech32m, or 64 hex digits. */
                address: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["History"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getBase: {
        parameters: {
            query?: {
                /** @description How many heights to go back. */
                limit?: number;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Base"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    listBlocks: {
        parameters: {
            query?: {
                /** @description Only those that start below this height. */
                before?: number;
                /** @description The most entries to give. */
                limit?: number;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Blocks"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getBlock: {
        parameters: {
            query?: {
                /** @description The id of the changes of signers that you have checked, which the proof then leaves out. An id that this gateway does not know is ignored. */
                known_signers?: string;
                /** @description Add a proof of the header. */
                proof?: boolean;
                /** @description Add the block's transfers. */
                transfers?: boolean;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs a follower's pass if it asks for the block's transfers. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path: {
                /** @description Of the block. */
                height: number;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Block"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getBlockPath: {
        parameters: {
            query: {
                /** @description The height of a later block. */
                to: number;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path: {
                /** @description Of the block. */
                height: number;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["BlockPath"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getBlockSettlement: {
        parameters: {
            query?: {
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path: {
                /** @description Of the block. */
                height: number;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["BlockSettlement"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    listBlockTransfers: {
        parameters: {
            query?: {
                /** @description The position in the block to start at. */
                from?: number;
                /** @description The most entries to give. */
                limit?: number;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs a follower's pass. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path: {
                /** @description Of the block. */
                height: number;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["BlockTransfers"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getCurrencies: {
        parameters: {
            query?: {
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs a follower's pass. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Currencies"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    streamEvents: {
        parameters: {
            query?: {
                /** @description Up to 1,000 addresses whose transfers to send: repeat it, or separate them with commas. */
                account?: string[];
                /** @description Another name for account. */
                accounts?: string[];
                /** @description The height to start at. By default a stream opens with the newest block's event, and its transfers start after it. */
                from?: number;
                /** @description Last-Event-ID, for clients that cannot set a header. */
                last_event_id?: string;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
                /** @description On a private network: the terms of a pocket, in hex. With them its home, payee and takers can read it before its first hold too. */
                pocket?: string;
            };
            header?: {
                /** @description The id of the last event received, to go on after it. */
                "Last-Event-ID"?: string;
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs a pass for each account that it names, or a follower's. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "text/event-stream": {
                        data: components["schemas"]["Block"];
                        /** @enum {string} */
                        event: "block";
                        id: string;
                    } | {
                        data: components["schemas"]["Transfer"];
                        /** @enum {string} */
                        event: "transfer";
                        id: string;
                    } | {
                        data: components["schemas"]["Tenure"];
                        /** @enum {string} */
                        event: "tenure";
                        id: string;
                    } | {
                        data: components["schemas"]["Anchor"];
                        /** @enum {string} */
                        event: "anchor";
                        id: string;
                    } | {
                        data: components["schemas"]["Anchor"];
                        /** @enum {string} */
                        event: "final";
                        id: string;
                    } | {
                        data: components["schemas"]["Reorg"];
                        /** @enum {string} */
                        event: "reorg";
                        id: string;
                    };
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    streamEventsOfMany: {
        parameters: {
            query?: {
                /** @description Up to 1,000 addresses whose transfers to send: repeat it, or separate them with commas. */
                account?: string[];
                /** @description Another name for account. */
                accounts?: string[];
                /** @description The height to start at. By default a stream opens with the newest block's event, and its transfers start after it. */
                from?: number;
                /** @description Last-Event-ID, for clients that cannot set a header. */
                last_event_id?: string;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
                /** @description On a private network: the terms of a pocket, in hex. With them its home, payee and takers can read it before its first hold too. */
                pocket?: string;
            };
            header?: {
                /** @description The id of the last event received, to go on after it. */
                "Last-Event-ID"?: string;
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs a pass for each account that it names, or a follower's. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["EventsRequest"];
            };
        };
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "text/event-stream": {
                        data: components["schemas"]["Block"];
                        /** @enum {string} */
                        event: "block";
                        id: string;
                    } | {
                        data: components["schemas"]["Transfer"];
                        /** @enum {string} */
                        event: "transfer";
                        id: string;
                    } | {
                        data: components["schemas"]["Tenure"];
                        /** @enum {string} */
                        event: "tenure";
                        id: string;
                    } | {
                        data: components["schemas"]["Anchor"];
                        /** @enum {string} */
                        event: "anchor";
                        id: string;
                    } | {
                        data: components["schemas"]["Anchor"];
                        /** @enum {string} */
                        event: "final";
                        id: string;
                    } | {
                        data: components["schemas"]["Reorg"];
                        /** @enum {string} */
                        event: "reorg";
                        id: string;
                    };
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    listEvidence: {
        parameters: {
            query?: {
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["EvidenceList"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getGenesis: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": unknown;
                };
            };
            /** @description Error */
            default: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    listHandOffs: {
        parameters: {
            query?: {
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["HandOffs"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getLineage: {
        parameters: {
            query?: {
                /** @description The id of the changes of signers that you have checked, which the proof then leaves out. An id that this gateway does not know is ignored. */
                known_signers?: string;
                /** @description The most changes to give. */
                limit?: number;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Lineage"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getPresent: {
        parameters: {
            query: {
                /** @description The id of the changes of signers that you have checked, which the proof then leaves out. An id that this gateway does not know is ignored. */
                known_signers?: string;
                /** @description 32 random bytes in hex, which you have never used before. */
                nonce: string;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Present"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getSettings: {
        parameters: {
            query?: {
                /** @description The id of the changes of signers that you have checked, which the proof then leaves out. An id that this gateway does not know is ignored. */
                known_signers?: string;
                /** @description Add a proof of the header before height, which names the settings by their hash. */
                proof?: boolean;
                /** @description Give the settings in force at this height, in place of those of the next block. */
                height?: number;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Settings"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getSigners: {
        parameters: {
            query?: {
                /** @description The id of the changes of signers that you have checked, which the proof then leaves out. An id that this gateway does not know is ignored. */
                known_signers?: string;
                /** @description Give the set that signs this height, in place of the one that signs the next block. */
                height?: number;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Signers"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    offerSwitch: {
        parameters: {
            query?: never;
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["SwitchRequest"];
            };
        };
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["SwitchReply"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getStatus: {
        parameters: {
            query?: {
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Status"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    listTenures: {
        parameters: {
            query?: {
                /** @description Only those that start below this height. */
                before?: number;
                /** @description The most entries to give. */
                limit?: number;
                /** @description Only those with a block at or above this height. */
                from_height?: number;
                /** @description Only this producer's. A page may then be empty, and still have a next one. */
                producer?: string;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Tenures"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    submit: {
        parameters: {
            query?: {
                /** @description Reply once this status, or rejected, is reached. */
                wait?: "confirmed" | "anchored" | "final";
                /** @description How long to wait before replying with the present status, such as 500ms or 2m. More than 10m counts as 10m. */
                timeout?: string;
                /** @description The id of the changes of signers that you have checked, which the proof then leaves out. An id that this gateway does not know is ignored. */
                known_signers?: string;
                /** @description Add the proof of what is confirmed. It is left out for a transfer that was confirmed long ago. */
                proof?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["SubmitRequest"];
            };
        };
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Result"];
                    "application/vnd.quillway.attached": string;
                    "application/vnd.quillway.short-receipt": string;
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    submitBatch: {
        parameters: {
            query?: {
                /** @description Reply once this status, or rejected, is reached. */
                wait?: "confirmed" | "anchored" | "final";
                /** @description How long to wait before replying with the present status, such as 500ms or 2m. More than 10m counts as 10m. */
                timeout?: string;
                /** @description The id of the changes of signers that you have checked, which the proof then leaves out. An id that this gateway does not know is ignored. */
                known_signers?: string;
                /** @description Add the proof of what is confirmed. It is left out for a transfer that was confirmed long ago. */
                proof?: boolean;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["BatchRequest"];
            };
        };
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["BatchReply"];
                    "application/vnd.quillway.attached": string;
                    "application/vnd.quillway.short-receipt": string;
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getTransfer: {
        parameters: {
            query?: {
                /** @description Reply once this status, or rejected, is reached. */
                wait?: "confirmed" | "anchored" | "final";
                /** @description How long to wait before replying with the present status, such as 500ms or 2m. More than 10m counts as 10m. */
                timeout?: string;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
                /** @description On a private network: the terms of a pocket, in hex. With them its home, payee and takers can read it before its first hold too. */
                pocket?: string;
                /** @description On a private network: an account that you may read, and that the transfer would be from or to. Without it, not_yours stands for not_found. */
                account?: string;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs the pass of the transfer's sender or receiver, or a follower's. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path: {
                /** @description In hex. */
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Transfer"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
    getReceipt: {
        parameters: {
            query?: {
                /** @description Reply once this status, or rejected, is reached. */
                wait?: "confirmed" | "anchored" | "final";
                /** @description How long to wait before replying with the present status, such as 500ms or 2m. More than 10m counts as 10m. */
                timeout?: string;
                /** @description The id of the changes of signers that you have checked, which the proof then leaves out. An id that this gateway does not know is ignored. */
                known_signers?: string;
                /** @description Answer even if too few signers vouch for this gateway. The answer is still never older than the token. */
                allow_stale?: boolean;
                /** @description The same, for a browser. */
                pass?: string;
                /** @description On a private network: the terms of a pocket, in hex. With them its home, payee and takers can read it before its first hold too. */
                pocket?: string;
                /** @description On a private network: an account that you may read, and that the transfer would be from or to. Without it, not_yours stands for not_found. */
                account?: string;
            };
            header?: {
                /** @description The token of the last reply. The answer is never from an older state. */
                "Quillway-Seen"?: string;
                /** @description On a private network this call needs the pass of the transfer's sender or receiver, or a follower's. Put commas between passes. */
                "Quillway-Pass"?: string;
            };
            path: {
                /** @description In hex. */
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description OK */
            200: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Receipt"];
                };
            };
            /** @description Error */
            default: {
                headers: {
                    /** @description Send it with the next request. */
                    "Quillway-Seen"?: string;
                    /** @description height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current. */
                    "Quillway-Stale"?: string;
                    [name: string]: unknown;
                };
                content: {
                    "application/problem+json": components["schemas"]["Problem"];
                };
            };
        };
    };
}
