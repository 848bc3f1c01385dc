# how often does text re-converge after one changed token?
import random,numpy as np
from enbanc.models.standins import *
from enbanc.models.backends import load
from enbanc.decoding.arrays import *
from enbanc.decoding.noise import *
from enbanc.decoding.codes import *
m=load(public_model()); tok=standin_tokenizer(); flat=[t for x in held_out_documents() for t in tok.encode(x)[1:]]; r=random.Random(1)
def top(p,key):
    a=np.zeros(1,ASK); a["trunk_size"]=len(p); a["k"]=2;a["top_p"]=65536;a["key"]=key;a["heat"]=52429
    l=m.score(Batch(np.array(p,np.int32),a)); k=mix(key,len(p))
    return sorted(((entry_mass(e)*boost(k,e>>16,52429),int(e>>16)) for e in l.entries[:2]),reverse=True)
same=[]
while len(same)<400:
    a=r.randrange(len(flat)-300); p=[1]+flat[a:a+300]; key=r.getrandbits(62)
    for i in range(200):
        t=top(p,key)
        if i>10 and t[1][0]>.7*t[0][0]: break
        p.append(t[0][1])
    A,B=p+[t[0][1]],p+[t[1][1]]
    for i in range(30): A.append(top(A,key)[0][1]); B.append(top(B,key)[0][1])
    same.append([A[j-3:j]==B[j-3:j] for j in range(len(p)+1,len(A))])
print(np.round(np.mean(same,0),2))
